# Bug: output-files-are-not-synced

**Found by** an independent tester (a model), reading the commands that write files.

**Symptom.** Under `strace`, `receipt --output` made no fsync, and `--report` and `audit export` none of their directory. A power loss after exit status 0 could
lose the file, or bring back the previous report. No power loss was simulated.

**Cause.** These three write their files without `durablefile`.

**Fix.** Each calls `durablefile.SyncOutputFile`, which syncs the file and its directory. The user chooses the path, so a write-only directory or a file system
without that fsync is no error: a paid file must not fail for it. No other command of `lindqvist` writes a result with the `os` package.

**Cost.** Two fsyncs per command.

**Tests.** `TestOutputFileAndItsDirectoryAreSynced` failed without the fix. `TestOutputFileSyncIgnoresOnlyAnUnsupportedOperation`. `strace` shows both fsyncs for all three.
