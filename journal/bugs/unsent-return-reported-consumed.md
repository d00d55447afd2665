# An unsent return was reported as consumed

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `unsent-return-reported-consumed`.

**Symptom.** During a backfill, a new return got 410 with a `position` and "do not pay again".

**Cause.** The error of the original's look-up was presented as that of the request's ID.

**Fix.** The 410 names `original_id`, has no position, and is retryable while the member has a gap. A repeat is rebuilt from the stored operation, and gets its state or a conflict.

**Cost.** The repeat of a recall's refusal gets the retryable 410, since it does not hold the recall's ID.

**Tests.** `TestMissingOriginalSaysNothingAboutTheIDOfALinkedRequest`.
