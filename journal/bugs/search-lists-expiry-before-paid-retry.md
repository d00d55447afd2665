# A search listed an expiry before its paid retry

Found by an independent tester (a model), testing the known issues.

**Symptom.** With `limit=1`, a search returned `expired` and then `final`. It was first seen in a flaky test and blamed on a lagging outbox, but it needs none.

**Cause.** The search took every expired state for one that the index lacks, although version 4 gives it an entry.

**Fix.** A state with a position is left to the index. It costs nothing. Expiries from before version 4 still come first on the first page.

**Test.** `TestReadsAndRepeatsDoNotDependOnTheOutboxHavingAppliedACommit`.
