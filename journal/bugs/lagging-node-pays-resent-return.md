# Bug: lagging-node-pays-resent-return

**Found by** an independent tester (a model), testing a record of clients' requests. **Promises:** G21, G23. Money moved.

**Symptom.** A partial return without a `RtrId` was final at the primary. Under a new `MsgId`, it paid again at a secondary with 0.8 s of link delay.

**Cause.** The check for an earlier return read the node's own checkpoint and tentative chain. Only a return without its original's ID waited for a later checkpoint.

**Attempt, undone.** A wait for a later checkpoint closed this case, but made `resent-return-pays-twice` six times as frequent. [lagging-node-pays-file-twice](lagging-node-pays-file-twice.md) has the figures.

**Fix.** In protocol version 4, execution rejects the second return by its [fingerprint](../decisions/payments/fingerprints.md).

**Test.** `TestLaggingNodePaysNoFinalReturnOrRowAgain`.
