# Bug: lagging-node-pays-resent-return

**Found by** an independent tester (a model), testing a record of clients' requests. **Promises:** G21, G23. Money moved.

**Symptom.** A partial return without a `RtrId` was final at the primary. Under a new `MsgId`, it paid again at a secondary with 0.8 s of link delay.

**Cause.** The check for an earlier return read the node's own checkpoint and tentative chain. Only a return without its original's ID waited for a later checkpoint.

**Fix.** At a member with a secondary node, a new return without a `RtrId` has the wait of [lagging-node-pays-file-twice](bug-lagging-node-pays-file-twice.md), with its cost and limits.
It has no handoff margin, since a first return that is in no block is the known issue `resent-return-pays-twice`, which no margin ends.

**Test.** `TestLaggingNodeDoesNotPayAResentReturn`. The reproducer gets 409, and the ledger has one return.
The script of the known issue now pauses the producers after the plan, since a stalled node no longer stores that return.
