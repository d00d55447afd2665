# Bug: lookup-reports-unannounced-retry

**Found by** an independent tester (a model), testing a member's secondary nodes, on commit 106d38a5. It is fixed for waiting look-ups, and otherwise a known issue.

**Symptom.** The data to the secondary is delayed by 1.8 s or 3.5 s, and the client's request for a retry times out. Its look-up at the primary gives `final`,
and a later one at the secondary gives `rejected` (6 of 6 IDs; D6, D11).

**Cause.** Only the response to a submission waited for the other nodes to confirm the attempt (`needsDelay`).

**Fix.** `GET /v1/transfers/{debtor}/{id}` with `wait` announces a final or reserved retry and waits as a repeat does, but only until the request's `timeout`.
It reports the same state as before. Submissions and the look-ups of first attempts take no new path. The tester's script then shows 0 of 6 IDs with each delay.

**Cost.** Such a look-up takes a round trip between the member's nodes if the attempt is unconfirmed. While one is unreachable, it takes until the entry is 6 s old, or 3 s if that is longer.
It does not wait once the entry is 13 s old.

**Open.** A look-up without `wait` still shows the retry early: 6 of 6 IDs in the reproducer, and 0 of 6 with `wait=final` (`--control`). By the code, so do receipts, listings, events,
the look-up of a pending retry or of a retry under another ID, and a look-up whose timeout passes or whose wait an overloaded node omits.

**Rejected** (from the code, not built). A wait or a 503 in every look-up: the Go client fails over on a 503 or after 2 s of silence beyond the requested wait, to a node that may
report the rejection, and after such a silence it marks its own node as failed for later calls. Holding back an event would delay the events of all later transfers.

**Tests.** `TestWaitingLookupOfAFinalRetryIsAnnounced`, `TestUnreachableNodeDelaysOnlyTheLookupOfARecentFinalRetryUntilItsTimeout`.

**Ended** by [one outcome per ID](../decisions/payments/one-outcome-per-id.md) in protocol version 4, which replaces the code and the tests above. `TestRetryChangesNoReportOfTheUnpaidID` replaces the reproducer.
