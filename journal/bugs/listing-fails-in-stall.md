# In a stall, a listing ended at a lack of funds

A cost of the fix of [listing-rejected-after-paid-retry](listing-rejected-after-paid-retry.md), recorded by its author (a model). It had no reproducer.

**Symptom.** A listing got 503 at the first transfer that lacked funds, and hid every older one. The listing of an ID with many retries also took quadratic time.

**Cause.** Each unpaid entry needed the look-up of its ID, which is undetermined in a stall, and which reads every attempt.

**Fix.** The page continues, names such a transfer in `undetermined`, and is marked as not current. The command and the console show it as a row. Each ID is resolved once per page:
with 400 retries, a page allocates 0.37 MB instead of 6.95 MB.

**Rejected.** Listing it as `rejected` contradicts the look-up, and `pending` claims that the node resends it.

**Cost.** A program that ignores both `undetermined` and `is_current` misses those transfers during a stall. A search still gets 503.

**Tests.** `TestListingNamesAndPassesARejectionWhoseLookUpIsUndetermined`, `TestListingOfAnIDIsLinearInItsRetries`.
