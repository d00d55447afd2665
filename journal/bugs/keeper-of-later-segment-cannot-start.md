# A node with a full disk could not start if it kept a later archive segment, but not the first

Found by an independent tester (a model), testing the storage fixes. It is a case that the fix of [full-disk-node-cannot-start](full-disk-node-cannot-start.md) missed.

**Symptom.** With the runbook's settings and 127 MiB free, three starts failed to reserve 128 MiB. A keeper of the first segment started.

**Cause.** A pruning step spans several segments, and fails as a whole with `ErrOnlyReserveLeft`. The node gave up its reserve only if it kept the oldest entry.

**Fix.** It also does if the failed step has any entry that it keeps, because no later start could take that step either.

**Rejected.** Ending each step at a segment's boundary. A step ends at a finalization, so the next one would still begin with a few entries of the first segment.

**Cost.** As in the first fix.

**Tests.** `TestKeeperOfOnlyLaterSegmentsStartsOnAFullDisk`.
