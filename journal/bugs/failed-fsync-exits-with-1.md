# Most failed fsyncs exited with status 1

Found by an independent tester (a model), testing faults outside the node. The reproducer is `failed-fsync-exits-with-1`.

**Symptom.** An fsync that failed with ENODATA, ENOLINK and the like ended the node with status 1 and no step, so systemd restarted it.

**Cause.** The exit status was selected from a list of four errnos.

**Fix.** One file system wrapper below all stores turns each failed read, write, fsync and close into a `DeviceError`. The status
follows from that type, and the errno only selects the step.

**Cost.** None.

**Tests.** `TestEveryFailedFsyncEndsTheNodeWithTheRebootStep`, `TestFailedReadOfAnyErrnoStopsTheNode`.
