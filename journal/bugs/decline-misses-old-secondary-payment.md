# A decline succeeded for a payment that a node of 0.2.0 had accepted

Found by an independent tester (a model), testing the operator's tools. The reproducer is `decline-misses-old-secondary-payment`.

**Symptom.** During a member's upgrade, a decline at the upgraded node got 200, and the payment that its other node held became final.

**Cause.** The old node's copy of the decline counted as its [confirmation](declined-payment-is-paid.md), but 0.2.0 records no use of an approval.

**Fix.** An approval that 0.2.0 has held is marked, which outlasts that node's upgrade. Its decline is stored and takes effect, but gets 503 if the member has several nodes.

The first attempt refused only the decline of a payment that this node had seen approved. But the old node can approve and pay while it is cut off, and its decline then hides that.

**Cost.** Those declines get 503 during the member's upgrade, and until such approvals expire, at most 24 hours later.

**Test.** `TestNodeOfTheLastReleaseCannotConfirmADecline`. The reproducer gets 503.
