# A backup lost its outbox after a rotation of the payment key

Found by an independent tester (a model), testing the known issues. The reproducer is `restore-sets-outbox-aside`.

**Symptom.** Once the old payment key was destroyed, as the manual demands, `restore` took a genuine backup for unauthenticated.

**Cause.** The check knew only the payment keys whose private files the node still had.

**Fix.** A backup is also authentic if all identity keys or all consensus keys of the node signed it, and so did the payment key that its own epoch lists. That epoch is verified from genesis by its certificates, and against the trusted checkpoint.

**Rejected.** `epochs.trusted` has only the last configuration, and may be lost with the disk.

**Cost.** Such a restore opens the backup's state once. Whoever has a replaced payment key and the current identity or consensus key can sign a backup, now also after that key's file is destroyed. Replacing all three purposes, as the runbook does after a compromise, ends that.

**Tests.** `TestBackupStaysAuthenticAfterItsPaymentKeyIsDestroyed`.
