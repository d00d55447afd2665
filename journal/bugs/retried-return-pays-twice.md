# A retried return without a RtrId paid again with one

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A rejected pacs.004 without a `RtrId` was retried with `transfer return`. The same return with a `RtrId` then paid too.

**Cause.** Only applied returns were indexed, and the retry had no mark of its own.

**Fix.** The unpaid attempt gets the key, and the search follows its retries.

**Cost.** Attempts that release 0.4.0 indexed lack the key. Indexing them again would refuse every file of a large member for days, so that case remains for them.

**Test.** `TestRetryOfAReturnWithoutAReturnIDRefusesAnEqualOne`.
