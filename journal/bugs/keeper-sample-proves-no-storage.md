# A keeper that relayed the samples counted toward a deletion

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**Cause.** A sample shows that a peer can obtain an entry, not that it stores it.

**Fix.** [No deletion rests on faulty claims any more](faulty-keepers-confirm-segment.md), however many samples they pass.

**Rejected.** A hash of each chunk, keyed by a nonce. Colluding keepers can compute it from one copy, or from a holder's, and can delete that a second later. It would also let every peer make a keeper read whole chunks.

**Left.** The keeper counts in the status include such a liar, since no request can expose it.

**Tests.** `TestFaultyKeepersAloneCauseNoDeletionOfTheLastCopy`, whose faulty keepers pass every sample.
