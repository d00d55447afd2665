# A node of 0.1.0 can send the deciding vote for a change that stops the ledger

**Found by** an independent tester (a model), testing the known issues. **It is open on protocol version 1**, the only one that 0.1.0 runs.

**Symptom.** Four future producers failed before the last vote. A node of 0.1.0 accepted that vote, and no producer was left.

**Cause.** Only the node that accepts a vote checks availability, and 0.1.0 checks nothing.

**What changed.** The last check that needs no knowledge of availability, `CheckMergeCapacity`, is a rule of the ledger in version 3 (`TestLedgerRejectsParametersThatStarveMerging`).

**Why version 1 keeps it.** Upgraded nodes must execute as 0.1.0 does, so they can only refuse earlier votes or censor the last one.

| Option | Verdict |
|---|---|
| Refuse changes of roles while a member advertises 0.1.0 | One member could block every change of roles, including the replacement of a failed signer. |
| Refuse only the vote after which such members alone could decide | Every count passes through that state, so a member of 0.1.0 that abstains blocks the change. |
| Signers do not vote for the enacting block | Each has its own view of availability, and later blocks must merge the vote, so that stops the ledger too. |

**No fix is possible.** In the reproducer, every earlier vote is safe when it is accepted. The last one is accepted by a node of 0.1.0, which is a producer and can put it in a block.
No upgraded node need take part before that block exists. The block is valid and is merged, and rejecting the vote would split the ledger between the releases.
The `replaced_hash` that [serializes two proposals](two-proposals-stop-ledger.md) does not help, because a failure changes nothing in the configuration. A failure of the same four producers just after the enactment stops the ledger in every version.

**Expected failure.** `TestKnownIssuesStillShow` runs the script `released-node-enacts-unsafe-change.py` of `internal/lab/knownissues`.
