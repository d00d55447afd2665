# A secondary node reported RJCT for a row whose retry was acknowledged

Found by an independent tester (a model), checking the record of clients' requests. The reproducer is `file-retry-reported-rejected`.

**Symptom.** The primary acknowledged the retry of a transaction without a UETR. The secondary then reported `RJCT`, and the transaction was paid.

**Cause.** Such a retry has the next derived ID and no `retry_of`, so it was not [announced](unpaid-report-after-retry.md). The other node took the 404 of that ID for "never retried".

**Fix.** The plan sends it with the header `Lindqvist-Replaces-Rejected`. The node then announces it, and the others respond with 503 for an announced ID that they do not know.
While one is unreachable, the response waits until the entry is 13 s old: a plan takes an ID for unused at any current checkpoint, which can be 12 s old.

**Rejected.** A `retry_of` that names the rejection of the other ID would be durable, but release 0.2.0 refuses it, and it changes what every attempt may name. Reporting a tombstone without
a successor as pending covers only a lack of funds, and never ends if the retry is declined.

**Limit.** The outbox's log does not store the header, so a restarted node announces the retry again only [once the request is repeated](restart-drops-file-retry-announcement.md). The command of 0.2.0 does not send it.

**Cost.** One round trip between the member's nodes per request with a retry, or 13 s [per run](file-retry-waits-per-request.md) while one is unreachable.

**Tests.** `TestOtherNodeOfTheMemberReportsNoRejectionOfARowThatAFileHasRetried`, `TestAttemptThatReplacesARejectedIDIsNotUnknownAtAnotherNode`.
