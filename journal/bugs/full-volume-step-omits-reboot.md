# The step for a full thin volume lost later transfers

Found by an independent tester (a model), testing faults outside the node. The reproducer is `full-volume-step-omits-reboot`.

**Symptom.** After an fsync had failed with ENOSPC, the node named the step without a reboot, acknowledged transfers, and lost them at
the next reboot.

**Cause.** Linux marks the pages of a failed fsync clean. The recovery read those records from the page cache and appended behind them.

**Fix.** A record log now evicts its last segment from the page cache before the recovery reads it, so it sees the disk even without a
reboot. The step for any failed fsync also says `fsync` and asks for the reboot, which covers the other files.

**Cost.** A start reads the last segment of each log from the disk.

**Tests.** `TestOpenAppendsBehindNoRecordThatTheDiskLacks`, `TestEveryFailedFsyncEndsTheNodeWithTheRebootStep`.
