# Where `statx` failed, file copies passed as originals

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** Under a seccomp profile that denies `statx`, two restored signers voted at once and forked the ledger.

**Cause.** `GetFileID` returned "" for every error, and two empty IDs were equal. The token store and every system but Linux had the same mistake.

**Fix.** Without a birth time, the ID is the inode number and its generation, since file systems reuse the number. macOS uses the inode number. `HasFileID` is the only comparison, and never matches a file that the host cannot identify.

**Rejected.** The change time, which for a directory changes with each entry. Taking every file for a copy without `statx`: each restart would spend the day's token limits, and a restart of all signers would wait for the last one.

**Cost.** On such a host, the first start after the upgrade counts as one from a copy, because 0.4.0 stored no ID.

**Tests.** `TestCopyHasAnotherIDWithoutStatx`, which installs the filter on its thread, and `TestUnidentifiedFileHasNoID`.
