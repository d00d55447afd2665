# A restored tokens directory spent a daily limit twice

**Found by** an independent tester (a model), testing the operator's tools.

**How it showed.** After the runbook's steps for a lost disk, which put back a copy of the configuration directory, a token with a daily limit of 1,000 USD paid 2,000 USD on one day.

**Cause.** The store trusted the sums in `usage`, and nothing told it that the file was older than the last payment.

**Fix.** `usage` records the birth time of its directory, or the inode number where the file system has none. In another directory the store knows that it is a copy, and starts like one that was lost: older tokens have no share until the next day.

**Considered and not built.** Distrusting the file whenever the data directory is new would block limited tokens for a day after every restore, although their directory survived. The change time of a file would also detect a copy over the existing files, but `chown`, a relabeling or a volume mount changes it at every start. The inode number alone is reused at once by ext4.

**What remains.** Files that overwrite those of the same directory, a machine image, and a copy from before the upgrade are not detected. A planned move of the directory to another disk costs the rest of that day's limits.

**Test.** `TestCopiedDirectoryHasNoShareOfTodaysLimit`. The reproducer gets 403.
