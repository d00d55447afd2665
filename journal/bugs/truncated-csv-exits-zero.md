# A file that was cut at a row boundary was paid in part

Found by an independent tester (a model), testing the known issues. The reproducer is `truncated-csv-exits-zero`.

**Symptom.** The command exited with 0.

**Cause.** Such a file equals a valid shorter one.

**Fix.** Partial. The command reads the file again before and after sending, and fails if it has changed. A file that stays cut cannot be told from a complete one without `--control-sum`, so the reproducer still shows the bug.

**No further fix is possible.** The cut copy is, byte for byte, a valid file like the manual's example, and is run with the same flags. A command that fails for one fails for the other.
A row with the total is cut off first, and a mandatory `--control-sum` would stop every job that follows the manual. A read lease would show that a writer still has the file open,
but not one that has ended early, and would refuse a program that runs the command before it closes its complete file.

**Cost.** Two more reads of the file.

**Tests.** `TestFileThatChangesDuringTheRunFailsTheCommand`.
