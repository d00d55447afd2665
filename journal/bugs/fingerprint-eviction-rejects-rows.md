# One member's rows can evict another's fingerprints

**Found by** an independent tester (a model), testing the known issues. It is reasoned from the code, and has no reproducer.

**Symptom.** A valid row that is in transit while 2 million other rows execute gets `FF01`. Its retry pays.

**Cause.** Execution keeps one evicted slot for [all members](../decisions/payments/fingerprints.md#the-ledgers-index).

**Open.** Execution decides the outcome, and version 4 is released. No code was tried.

## Rule for version 5

Keep the evicted slot per member. When a chain block's fingerprints are evicted, set that slot only for the members that had one in the block, and compare an operation's `CheckedSlot` with its own member's.
At the activation, every member's slot is the common one. A row is then rejected only if a fingerprint of its own member, from after its check, was evicted. That still happens to a member with a large file in transit during another's flood.

**Test.** `TestKnownIssuesOfTheAPIStillShow/fingerprint-eviction-rejects-rows` shows what is open.
