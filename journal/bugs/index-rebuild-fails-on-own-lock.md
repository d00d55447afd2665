# The rebuild of the block index collided with its own lock

Found by an independent tester (a model), testing faults outside the node. The reproducer is `index-rebuild-fails-on-own-lock`.

**Symptom.** After a compaction had read a damaged table, the automatic rebuild ended with `lock held by current process`.

**Cause.** Every background error halted the database, and a halted database is never closed.

**Fix.** A background error that is a corrupt read only fails later commits, so `Close` releases the lock. After a halt, the error of
`Close` now [ends the process](role-change-ignores-failed-fsync.md) instead of a restart within it.

**Cost.** None.

**Tests.** `TestDatabaseCanBeRebuiltAfterACompactionFoundCorruption`, `TestRestartRequestHidesNoFailure`.
