# An override by root left files that the service could not read

**Found by** an independent tester (a model), testing the fixes of vote logs.

**Symptom.** Root ran `override-recovery` with the umask 077. The node, which has its own user, then exited with `permission denied` for `votes/identity`. It started with the umask 022, and with release 0.4.0.

**Cause.** Release 0.4.0 only appended to the log. The command now replaces `votes/identity`, `votes/origin` and `continuity`.

**Fix.** Under root, the command writes with the effective user and group that own the data directory.

**Rejected.** Changing the owner afterwards would follow links that the node's user controls, and a failure in between would leave the same files.

**Cost.** None.

**Test.** `TestOverrideByRootCreatesFilesOfTheNodesUser`, which needs root.
