# Bug: varying-delay-flaps-readiness

**Found by** an independent tester (a model), testing the fix of [haproxy-stays-on-lagging-primary](haproxy-stays-on-lagging-primary.md), which caused it.

**Symptom.** The primary's inbound delay varied from 1.5 to 3 s, with a period of 14 s. `/readyz` failed three times in 50 s, and HAProxy closed nine waiting requests.

**Cause.** Three long round trips marked the links as delayed, and one short one cleared that.

**Fix.** `/readyz` fails until 20 s after the last lag, unless the member's other nodes have stopped. A delay with a longer period still moves the clients once per period.

**Cost.** Clients return to a recovered primary 20 s later.

**Test.** `TestPrimaryBehindDelayedLinksFailsReadinessUntilTheyRecover` now requires that hold, and fails without it.

**Superseded.** [One comparison of checkpoint ages](../decisions/submission/readiness.md) replaced the rules on round trips, and fixed what was open. That entry names the current tests.
