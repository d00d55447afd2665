# Concurrent files reject one separate equal payment

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** Three different files with IDs ran at once, and had one equal row each. Two of those rows were rejected with `AM05`, while the other rows paid. Release 0.4.0 pays all.

**Cause.** Each such file now has [its own origin](file-with-new-ids-pays-twice.md), and execution compares single rows.

**Open.** It is the cost of refusing a concurrent export with new IDs, and the reference states it. Execution cannot tell the two cases apart, since it does not see the file.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/concurrent-files-reject-separate-payment` shows what is open.
