# The runbook's configuration did not start under the packaged unit

Found by an independent tester (a model), testing the operator's tools. The reproducer is `runbook-configuration-fails-under-unit`.

**Symptom.** After the steps for lost keys in `/etc/lindqvist`, the node exited with 74 and told the operator to replace a healthy disk.

**Cause.** The steps set no `data_directory`, and the default beside `node.toml` is read-only under the unit. Three uses of `init` in the
manual had the same default.

**Fix.** In `/etc/lindqvist`, the runbook and `init` choose `/var/lib/lindqvist`. A read-only directory names `data_directory` before the disk.

**Rejected.** A default of systemd's `STATE_DIRECTORY` would give `restore`, which runs outside the unit, another directory than the node.

**Cost.** None.

**Tests.** `TestPackagedNodeGetsADataDirectoryThatItsUnitCanWrite`, `TestReadOnlyDataDirectoryNamesTheConfigurationFirst`.
