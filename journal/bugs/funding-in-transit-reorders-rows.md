# A credit in transit paid later rows of a bulk request

Found by an independent tester (a model), testing the fixes of storage and IDs. The reproducer is `funding-in-transit-reorders-rows`.

**Symptom.** On an empty account that was funded meanwhile, row 3,999 was paid, and 2,000 earlier rows then lacked funds.

**Cause.** The rows of an account that covered none of them left at once, to several producers, as if their order could not matter.

**Fix.** They compete for the balance like any uncovered rows, and leave one batch at a time.

**Cost.** A request without funds is rejected at one batch per finalization, no longer all at once. For 20,000 rows with memos of 400 bytes,
on 7 nodes with the `wan` profile and a loaded machine, that took 13.4 s against 2.2 s on release 0.2.0, in one run each.

**Tests.** `TestRowsOfAnEmptyAccountKeepTheirOrderIfACreditArrives`.
