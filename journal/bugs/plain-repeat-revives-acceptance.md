# A plain repeat revived an expired acceptance

Found by an independent tester (a model), checking the record of clients' requests. The reproducer is `plain-repeat-revives-acceptance`. It was a regression of [the message's deadline](accepted-after-message-deadline.md).

**Symptom.** In a stall, the repeat of an expired acceptance without `expires_at` got 202, and then settled the transfer.

**Cause.** The node wrote the deadline into the request's expiry unless a look-up knew the ID, and took an undetermined look-up for an unknown ID. The outbox reads a later explicit expiry as a new attempt.

**Fix.** The deadline now limits the outbox's default expiry, so no look-up decides whether a request has an explicit one. After the deadline, an undetermined ID gets 503 instead of `TM01`.

**Cost.** An acceptance without `expires_at` decodes its transfer's memo twice.

**Test.** `TestRepeatWithoutAnExpiryDoesNotReviveAnAcceptanceWithAMessageDeadline`.
