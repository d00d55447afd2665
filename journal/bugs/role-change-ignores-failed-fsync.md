# A restart within the process discarded a failed fsync

Found by an independent tester (a model), testing faults outside the node. The reproducer is `role-change-ignores-failed-fsync`.

**Symptom.** An fsync that failed while the node closed its stores for a new role left no log record, and the node continued.

**Cause.** The errors of the closers were kept only if there was no other, and a request to restart is an error.

**Fix.** A failure of a closer replaces the request. The [file system wrapper](failed-fsync-exits-with-1.md) also records the first
failed fsync outside `snapshots/`, and that ends the node with status 74 whichever goroutine saw it.

**Rejected.** Collecting the errors of all runners would miss background work, such as a savepoint, whose error only the next commit
returns.

**Cost.** None.

**Tests.** `TestRestartRequestHidesNoFailure`.
