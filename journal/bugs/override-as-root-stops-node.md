# An override by root leaves files that the service cannot read

**Found by** an independent tester (a model), testing the fixes of vote logs.

**Symptom.** Root ran `override-recovery` with the umask 077. The node, which has its own user, then exited with `permission denied` for `votes/identity`. It starts with the umask 022, and with release 0.4.0.

**Cause.** Release 0.4.0 only appended to the log. The command now replaces `votes/identity`, `votes/origin` and `continuity`.

**Open.** The runbook runs the command as the node's user, as the manual does for `init` and `restore`. Nothing is lost, and the error names the file whose owner must be changed.

**Test.** It has no expected-failure test yet.
