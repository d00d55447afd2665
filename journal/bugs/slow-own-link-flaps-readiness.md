# Bug: slow-own-link-flaps-readiness

**Found by** an independent tester (a model), testing the fix of [lag-hold-blocks-failover](lag-hold-blocks-failover.md), which caused it.

**Symptom.** The primary's inbound delay varied from 0.5 to 3.1 s, and that from its secondary stayed at 2.5 s. The primary became ready 2 to 4 times a minute, in 5 of 5 runs.

**Cause.** A round trip does not show which side of a link is slow, so `recordDelays` takes it for the other node's lag.

**Why that fix stays.** Without it a failover was blocked, and transfers took up to 12.2 s. The nodes would have to exchange their readiness, which was not built.

**Test.** `TestKnownIssuesStillShow/slow-own-link-flaps-readiness`.

**Superseded.** [One comparison of checkpoint ages](../decisions/submission/readiness.md) replaced the rules on round trips, and fixed what was open. That entry names the current tests.
