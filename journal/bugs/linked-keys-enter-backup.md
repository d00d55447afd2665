# Keys behind a symbolic link entered every backup

Found by an independent tester (a model), testing faults outside the node. The reproducer is `linked-keys-enter-backup`.

**Symptom.** With `keys/` as a link into the data directory, the node started, and a token with `operate` could download the keys.

**Cause.** The check compared paths as text, and a backup took every entry of the data directory.

**Fix.** The check resolves links on both sides, including those within the data directory, and compares files. A backup takes only the
five entries that the node owns.

**Cost.** Loading the configuration lists the data directory. Keys that an earlier backup holds must be rotated.

**Tests.** `TestSecretsBehindSymbolicLinksMustBeOutsideTheDataDirectory`, `TestBackupHoldsOnlyTheNodesOwnEntries`.
