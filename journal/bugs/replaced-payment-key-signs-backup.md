# A replaced payment key and the current identity key sign an authentic backup (open)

**Found by** the author (a model) of [restore-after-rotation-drops-outbox](restore-after-rotation-drops-outbox.md), whose cost it is.

**How it shows.** Such a backup restores with its outbox, which the node then signs with the new payment key. The thief needs both keys, and must get the operator to restore the forged file.

**Why it is open.** A genuine backup from before a routine rotation has the same two signatures, and setting its outbox aside loses acknowledged transfers. Only the ledger after the backup shows whether the key was revoked, and `restore` runs without it.
The node would have to record which key vouched for the restored outbox, and hold that outbox until it has caught up. That is a change of the outbox's format, and was not built.
Both keys are stolen together with a machine, and the runbook then replaces the identity key, which ends this.

**Test.** `TestKnownIssuesOfTheAPIStillShow/replaced-payment-key-signs-backup`.
