# `/v1/transfers/known` served memos without the lease, and logged `reads_memos=false`

**Found by** an independent tester (a model), testing access control.

**Symptom.** 46 s after its revocation, a token read memos at a cut-off node through that route. `POST /v1/cancellations` and repeated submissions did the same.

**Cause.** The lease and the log asked one function whether a request reads memos. Each handler decided by the token's scope whether to add them, and each called `confirmToken` or did not.

**Fix.** `decideGrant` in `token_policy.go` makes both decisions before any handler runs, and the log, the lease and the handlers read its result. A route that it does not list gets no memo, and needs a current ledger unless it is a `GET`.
Submissions are listed, because the repeat of a stored one must work in a stall. They get the lease there, and `confirmToken` on their one way into the outbox. The route now takes `omit_memos`.

**Rejected.** Leaving memos out silently when the lease has ended. A client would take the memo for absent.

**Cost.** One more context value per request. Submissions are logged with `reads_memos=true` if their response can have a memo.

**Tests.** `TestNoRouteReturnsAMemoWithoutItsLease`, `TestNoRouteLetsAnUnconfirmedTokenChangeAnything` and `TestNamedTokenWithoutALeaseCanOnlyDescribeTheNode` take their routes from the API's table. The second fails for a new `POST` until it has a valid body for it.
