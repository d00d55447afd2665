# Bug: marker-proof-splits-execution

**Found by** an independent tester (a model), testing the core. It was new in protocol version 3, and never released.

**Symptom.** A plain member registered a payment key, revoked it, and sent an expiry marker whose proof had that key, all before the first
of the three was final. Honest nodes gave the marker different outcomes. Either finality stopped, or a quorum certified a ledger that made
every replaying node exit with a safety error.

**Cause.** The proof's key was searched in the current configuration and in the epochs that the node had committed. Tentative execution
passes the ends of epochs, so the result depended on how far finality had got.

**Fix.** The search includes the ended epochs that the governance state of the branch carries, as the check of reused keys already did. Every
node now gets the outcome that a replay gave before, so no stored ledger reads differently. Those two checks are the only places where execution
reads earlier epochs.

**Test.** `TestAttemptProofHasOneOutcomeWhicheverEpochsAreFinal` executes one chain with zero to four of its epochs final. Its first version
passed without the fix, since the test chain's commit also adds the epoch; it now executes without committing, and failed with two final epochs.
The reproducer depends on a race. It showed the stop in two of three runs before the fix, and in none of three after it.
