# Bug: lag-hold-blocks-failover

**Found by** an independent tester (a model), testing the core. **Promise:** M3. It was a regression of the fix of [varying-delay-flaps-readiness](varying-delay-flaps-readiness.md).

**Symptom.** The secondary's links were delayed and recovered, and then the primary's were delayed. Both failed `/readyz`, so HAProxy stayed on the primary. Transfers took 8 to 12.2 s, although the secondary paid within 2 s.

**Cause.** The hold of 20 s lasted while the member's other node was running, also if that node now lagged.

**Fix.** The hold ends once, for 1.5 s, the node's checkpoint is recent, most producers are not delayed, and all of the member's other nodes are.

**Failed attempt.** Without the condition on the checkpoint, a varying delay ended the hold one to three times in 70 s, in 3 of 3 runs. The likely reason is that a rising delay shows on the link to the other node first.

**Test.** `TestHoldAfterALagEndsWhenTheOtherNodeLags`. The tester's script now takes 4.0 to 4.5 s in three runs. In three runs of 70 s with a varying delay, the hold did not end.

**Superseded.** [One comparison of checkpoint ages](../decisions/submission/readiness.md) replaced the rules on round trips, and fixed what was open. That entry names the current tests.
