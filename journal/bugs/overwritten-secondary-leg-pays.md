# A descendant's counter leg pays if the tokens were restored in place under release 0.4.0

**Open.**

**Found by** an independent tester (a model), testing the fix of [replaced-secondary-leg-pays](replaced-secondary-leg-pays.md).

**Symptom.** On protocol version 4, a stolen token created another at a secondary of release 0.4.0 while the primary was down. An older copy of the secondary's token files was copied over its directory, and the node was upgraded. The revocation succeeded, and the descendant's counter leg paid 900,000 EUR.
A copy in a new directory, and `restore`, get 503. From the code, a single node and a forgotten approval have the same gap.

**Cause.** Release 0.4.0 identifies only the directory, and stores no `FileID`. The upgraded node cannot tell such files from intact ones, and reports its original start time. The gap lasts for `max_lifetime_ms` after the overwrite.

**Considered, and not implemented.** Every usage file without a `FileID` could count as restored at the upgrade. That refuses the revocations of every member with intact files for `max_lifetime_ms`, and the time must survive a restart.

- A new field changes disk format 5, which is final.
- `OverwriteTime` also makes `PrepareToSkipGap` refuse for the rest of the day, and marks the use of approvals as unknown, at every upgraded node.

**Test.** `TestKnownIssueOverwriteUnderRelease4LeavesNoRecordGap` is expected to fail. It shows the missing gap in the store, and makes no payment.
