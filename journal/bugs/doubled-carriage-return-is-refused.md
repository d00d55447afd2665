# A CSV file with CR CR LF was refused

**Found by** an independent tester (a model), testing payment files.

**Symptom.** A file from a CSV writer in text mode on Windows failed once a last cell was quoted.

**Cause.** The reader chose the line ending by counting, and `encoding/csv` removes only one carriage return.

**Fix.** Carriage returns before a line feed are one line ending. A lone one ends a line if the first line ends so, or most do.

**Cost.** It changed quoted memos that 0.4.0 had paid, which took three more fixes: [the first](released-file-memo-changes.md), [the second](released-memo-with-carriage-returns-pays-twice.md) and [the third](carriage-return-in-first-line-pays-twice.md).

**Test.** `TestEveryLineEndingGivesTheSameCells`.
