# Cancelled payments kept a token from requesting approvals

**Found by** an independent tester (a model), testing the clients.

**Symptom.** After the cancellation of a file with 1,000 rows above its threshold, each such payment of the token got 403 `limit_exceeded` for 24 hours. No approval was listed, so none could be declined.

**Cause.** The limit counted every undecided approval, while the list [omits those whose ID has an outcome](cancelled-payment-awaits-approval.md).

**Fix.** When a request could take a token beyond the limit, the node deletes that token's undecided approvals whose ID has a permanent outcome. A node does the same before an export if a token is beyond the limit, since it would otherwise send them all back.

**Rejected.** Keeping the records without counting them would let a token grow the tokens file without bound, by requesting and cancelling.

**Cost.** A request of a token at its limit looks up about 1,000 IDs. The decision on a deleted approval gets 404. A node of release 0.4.0 deletes none before their expiry.
Another node can send deleted approvals back until it has seen the token exceed the limit. If they arrive during a bulk request, its later rows need a repeat.

**Tests.** `TestCancelledPaymentsDoNotCountTowardTheApprovalLimit`, and the tester's script.
