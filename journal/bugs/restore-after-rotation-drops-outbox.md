# A new payment key made earlier backups lose their outbox

Found by an independent tester (a model), testing the known issues. The reproducer is `restore-after-rotation-drops-outbox`.

**Symptom.** After `keygen rotate payment`, `restore` set the pending transfers of a genuine backup aside without naming them.

**Cause.** A backup needed the signature of every payment key on the disk, because a replaced one may be stolen.

**Fix.** A backup is also signed with the identity and consensus keys. It is authentic with one payment key and all keys of any one
purpose, so a stolen payment key is still not enough. For any other backup, `restore` prints each operation of the outbox whose outcome
the restored ledger lacks.

**Rejected.** A backup key of its own would lie beside the identity key, existing nodes would lack it, and a compromise would need a
rotation of it too.

**Cost.** Whoever has a replaced payment key and also the current identity or consensus key can sign a backup. A backup of 0.2.0, or
one from before new keys of all three purposes, still has its outbox set aside.

**Tests.** `TestBackupStaysAuthenticUntilEveryPurposeHasANewKey`, `TestRestoreNamesTheTransfersThatItSetsAside`.
