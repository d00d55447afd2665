# Bug: lagging-node-pays-file-twice (open)

**Found by** an independent tester (a model), testing a record of clients' requests. **Promises:** G4, G6, G21. Money moved.

**Symptom.** A file was final at the primary. At a secondary with 0.8 s of link delay, it paid again with IDs added, with a mistyped reference, or without its UETR.

**Cause.** Those checks look for payments under other IDs, which the ledger's duplicate check cannot detect. They accepted any current checkpoint, which can be 12 s old.

**Attempt, undone (c83e683).** At a member with a secondary node, a plan that would send a transfer under a reference [waited for a checkpoint after its request](lagging-node-returns-earlier-payment.md),
and was built again. That closed this case, and three rows still took at most 1.5 s.

Another tester then showed `waiting-file-variant-pays-twice`. A plan's checks and its submission are not atomic. Two runs at one node now both waited with nothing stored, one checkpoint
ended both waits, and their second plans raced.

| Paid twice | With the wait | Without |
|---|---|---|
| A variant 2 s after its file at the same node, in a stall of 4 s | 31 of 150 | 0 of 90 |
| A mistyped reference 0.1 s later, with no fault | 8 of 25 | 0 of 25 |
| A return without a `RtrId` that is resent to the secondary in that stall | 24 of 42 | 4 of 42 |

A sender is more likely to resend while it has no response than within seconds of a success, so the wait did more harm than the bug.
The shared ID that [pending-file-variant-pays-twice](pending-file-variant-pays-twice.md) needs would close all of these for files.

**Lead.** By reasoning, the second plan of a return without its original's ID can search an earlier checkpoint, if the command fails over to a lagging node right after its wait.

**Test.** `TestKnownIssuesStillShow/lagging-node-pays-file-twice`.
