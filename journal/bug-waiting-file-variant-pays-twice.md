# Bug: waiting-file-variant-pays-twice (open)

**Found by** an independent tester (a model), testing payment files. **Promises:** G4, G7, G21. It is a regression of the fix of [lagging-node-pays-file-twice](bug-lagging-node-pays-file-twice.md).

**Symptom.** Finality paused for 4 s. A file started with the pause, and a variant of it with other IDs 2 s later, at the same node. In three runs, 3, 4 and 6 of 30 files paid twice. None of 90 did before that fix.

**Cause.** A plan's checks and its submission are not atomic. The first run used to be stored at once. Now both runs wait with nothing stored, and one checkpoint ends both waits.

**Why that fix stays.** Without it, a variant paid twice after the first run had reported success, whenever the second node lagged. This bug needs a second run while the first has not responded.

**No fix was built.** The command plans outside the node, so a lock in the node would cover only messages over HTTP. The shared ID that
[pending-file-variant-pays-twice](bug-pending-file-variant-pays-twice.md) needs would close both.

**Test.** `TestKnownIssuesStillShow/waiting-file-variant-pays-twice`.
