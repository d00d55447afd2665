# A node with a full disk cannot start if it keeps a later archive segment, but not the first (open)

**Found by** an independent tester (a model), testing the storage fixes. It is a case that the fix of [full-disk-node-cannot-start](full-disk-node-cannot-start.md) misses.

**How it showed.** With the runbook's settings and 127 MiB free, three starts failed to reserve 128 MiB, in both runs. A keeper of the first segment starts. Nothing is lost, and more space helps.

**Cause, by the code.** A pruning step spans the boundary of two segments, and fails as a whole with `ErrOnlyReserveLeft`. The oldest entry is still in the first segment, so `isKeeperOfOldestEntry` is false.

**Untried.** End each step at a segment's boundary.

**Test.** It has no expected-failure test yet.
