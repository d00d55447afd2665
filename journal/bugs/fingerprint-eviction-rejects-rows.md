# One member's rows can evict another's fingerprints

**Found by** an independent tester (a model), testing the known issues. It is reasoned from the code, and has no reproducer.

**Symptom.** A valid row that is in transit while 2 million other rows execute gets `FF01`. Its retry pays.

**Cause.** Execution keeps one evicted slot for [all members](../decisions/payments/fingerprints.md#the-ledgers-index).

**Fix, in version 5.** An eviction sets a slot for each member that loses a fingerprint by it, and an operation's `CheckedSlot` is compared with its own member's. The common slot keeps its last value of version 4, and still counts.

**Limit.** A row is still rejected if a fingerprint of its own member, from after its check, was evicted, because execution then cannot know that the row is new. That needs 2 million rows between an own row and the delayed one.

**Tests.** `TestEvictionOfOtherMembersFingerprintsRejectsNoRow`, `TestEvictionBeforeVersion5StillRejectsAnEqualRow`, `TestRowThatWasCheckedBeforeAnEvictedFingerprintIsRejected`.
