# Bug: history-gap-refuses-message-permanently

**Found by** an independent tester (a model) as a lead, and then shown on real processes. **Promise:** J22. No money moves.

**Symptom.** At a node with a gap from before the duplicate window, a JSON transfer got 503, but a new pacs.008 got a permanent 422 that asked for `not_sent_before`.

**Cause.** `describePlanError` took the plan's failed look-up of an ID for a defect of the message.

**Fix.** The plan's error is `ErrMissingHistory`, and the message gets the 503 of a transfer. With `accept_unverifiable_ids` no backfill is expected, and `not_sent_before` does help, so the 422 stays.

**Cost.** None.

**Test.** `TestMessageInAHistoryGapIsRefusedOnlyUntilTheBackfill`.
