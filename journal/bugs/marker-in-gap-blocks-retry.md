# A marker in a gap blocked the retry

Found by an independent tester (a model), testing known issues. The reproducer is `marker-in-gap-blocks-retry`.

**Symptom.** The correct `retry_of` got a permanent 422, and a later `expires_at` was acknowledged without a predecessor and could never pay.

**Cause.** The outbox kept only a flag of a marker that was not held.

**Fix.** [`Store.ResolveID`](../decisions/payments/id-resolution.md) gives its position, which the new attempt names. The same holds for a rejection for lack of funds.

**Cost.** None.

**Tests.** `TestNewAttemptNamesAnEntryInAGap`.
