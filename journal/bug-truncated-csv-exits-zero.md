# A file that was cut at a row boundary was paid in part

Found by an independent tester (a model), testing the known issues. The reproducer is `truncated-csv-exits-zero`.

**Symptom.** The command exited with 0.

**Cause.** Such a file equals a valid shorter one.

**Fix.** Partial. The command reads the file again before and after sending, and fails if it has changed. A file that stays cut cannot be told from a complete one without `--control-sum`, so the reproducer still shows the bug.

**Cost.** Two more reads of the file.

**Tests.** `TestFileThatChangesDuringTheRunFailsTheCommand`.
