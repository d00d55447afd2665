# The retry of a row of version 3 refused its file's equal row

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** Two equal rows lacked funds on version 3. After the retry of the first was paid, the file was refused for the second.

**Cause.** The plan exempted the retry's ID, but the search meets the first attempt, under other keys.

**Fix.** It exempts the attempt that the search has met. There is no cost.

**Test.** `TestRetryOfAVersion3RowDoesNotRefuseItsEqualRow`.
