# Unrelated entries ended the search for further equal payments

**Found by** an independent tester (a model), testing with a record of clients' requests.

**Symptom.** With 60 other entries in the same checkpoint, a file with a replaced ID and a cumulative export each paid rows again. With 5 they were refused.

**Cause.** The limit of 32 counted the index's candidates, which include every entry that is stored beside an equal one.

**Fix.** It counts equal entries. One scan now serves all three lists, and ends at the first entry that is too old to count, so that a weekly file does not read all of its history.

**Rejected.** Refusing a row that reaches the limit. A member that pays one fee many times a day, each under its own ID, could then send no file with it.

**Cost.** A row with a recent equal payment reads up to 33 history records.

**Test.** `TestUnrelatedEntriesDoNotEndTheSearchForEqualOnes`.
