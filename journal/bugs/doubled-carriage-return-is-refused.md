# A CSV file with CR CR LF was refused

**Found by** an independent tester (a model), testing payment files.

**Symptom.** A file from a CSV writer in text mode on Windows failed once a last cell was quoted.

**Cause.** The reader chose the line ending by counting, and `encoding/csv` removes only one carriage return.

**Fix.** Carriage returns before a line feed are one line ending. A lone one ends a line if the first line ends so, or most do.

**Cost.** A quoted memo with CR CR LF inside now reads as a line feed, so a file with one that 0.4.0 started is refused as changed.

**Test.** `TestEveryLineEndingGivesTheSameCells`.
