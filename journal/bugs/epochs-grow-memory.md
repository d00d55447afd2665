# Every epoch stays in memory (open)

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**What remains.** After [three reductions](epochs-exhaust-memory.md), an epoch of 400 signers retains about 15 KB. An update per member and month is 70 MB a year. A third of the members at their limit of 12 a day add 24 MB a day, until they are suspended.

**Why it stays.** A bound needs old epochs on disk. `Network.GetEpoch` is called by deterministic code that has no file, and receipts, savepoints and the key history walk every epoch. That is a redesign.

**Tests.** `TestKnownIssuesOfTheRecoveryStillShow` shows it.
