# The rerun of a file failed a check that its first run had passed

**Found by** an independent tester (a model), testing a record of clients' requests. No release has this bug.

**Symptom.** Two of ten rows equaled payments of other files, which is allowed, and waited for approvals. The rerun then refused them as a repeated file.

**Cause.** The threshold is half of the rows to send, which had shrunk to those two.

**Fix.** It is half of all rows if every equal payment precedes the file's first entry, and its row has no attempt.
Always counting all rows would pay the rest of an interrupted file that others have paid since, and retry the few rows that lost against a concurrent export.

**Test.** `TestRerunJudgesEarlierEqualPaymentsAmongAllRows`.
