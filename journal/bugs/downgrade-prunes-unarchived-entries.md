# Release 0.4.0 pruned unarchived entries of this release's directory

**Found by** an independent tester (a model), testing signers and mixed builds.

**Symptom.** After the holders crashed and went back to 0.4.0, pruning deleted up to five minutes of entries at every node.

**Cause.** The fix of [false archive claims](restarted-keeper-claims-missing-memos.md) gave the last range of `state/filtered-ranges` a new meaning within disk format 4. Release 0.4.0 reads it as entries without memos, which it deletes without a confirmation.

**Fix.** Disk format 5, whose migration changes no other file. Release 0.4.0 refuses the directory and its backups, as the manual always said of an older release.

**Rejected.** Moving that range to a second frame. About a hundred storage files changed in this release, and each would need the same proof against the old reader.

**Cost.** Going back needs the backup from before the upgrade. The tester's script now ends at the start of 0.4.0.

**Test.** `TestPreviousReleaseRefusesAnUpgradedDirectoryAndChangesNothing`, which now runs both 0.3.0 and 0.4.0.
