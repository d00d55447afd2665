# A removed member's stream repeats its expiries (open)

**Found by** an independent tester (a model), testing the clients and connectors. The fix of [missing-expiry-events](missing-expiry-events.md) introduced it.

**Symptom.** Each of a member's two nodes had a pending transfer at its removal. A stream that resumed at the primary, the secondary and the primary got the primary's expiry twice.

**Cause.** The cursor names only the last expiry of one node, so `findExpirySequence` starts again after the other node's tag.

**Open.** No code was tried. The cursor needs one tag per node, in a form that the released Go clients still parse.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/removed-member-repeats-expiry-events`.
