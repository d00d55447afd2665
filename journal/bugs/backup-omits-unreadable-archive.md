# A backup succeeded without the archive if its directory was unreadable

Found by an independent tester (a model), testing the fix of [total-loss-destroys-archived-entries](total-loss-destroys-archived-entries.md).

**Symptom.** With an unreadable `archive/`, `backup` exited with 0 and had 0 of 36 chunks. With a segment whose files could not be examined, the first backup failed with a bare EOF, and the later ones omitted that segment.

**Cause.** The backup omitted whatever was damaged, on the assumption that the node fetches it again. The node cannot replace a directory, or a file that it cannot rename. The list also came from the held ranges, which lack what was unreadable at the start, also after its repair.
The EOF came from the rename of a damaged chunk, whose failed `stat` failed the image although that did not need the file.

**Fix.** The list comes from the directories. A backup omits only the tree, which the node rebuilds, and a chunk that the node has discarded to fetch it again. Any other unreadable path, and a link to a missing `archive/`, fails it with an error that names the path. The node keeps running.

**Elsewhere.** An unreadable file or directory of `blocks/`, `state/`, `outbox/` or `snapshots/` already failed the backup.

**Cost.** A node with an unreadable directory in its archive has no backup until the operator repairs that or moves it away. If an unreadable file is found after the response has begun, only the node's log names it.

**Tests.** `TestUnlistableDirectoryFailsTheFileListUntilItIsRepaired`, `TestUnreadableChunkIsOmittedOnlyIfItIsDiscarded`, `TestRenameOfAFileWithoutAnInodeFailsOnlyAnImageThatNeedsIt`, `TestBackupFailsWhileTheArchiveDirectoryIsUnreadable`. The first replaces a test that required the omission of an unlistable segment.
