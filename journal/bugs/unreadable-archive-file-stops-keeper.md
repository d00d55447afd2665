# A keeper claimed a file that it could not open, and exited

Found by an independent tester (a model), testing the packaged services. The reproducer is `unreadable-archive-file-stops-keeper`.

**Symptom.** After root had copied a file back, its pages got 500, and a peer's backfill ended the node.

**Cause.** A denied permission did not count as damage, and the backfill server ended the node on any error.

**Fix.** Such a file is renamed and fetched again, like a damaged one. The backfill server ends the node only for corruption or an I/O error, and otherwise responds as for a missing entry.

That first covered only a denied permission, so a file with `ESTALE` or `ELOOP` stayed claimed and its pages got 500. Every error of a system call now counts, except for a lack of descriptors or memory, a timeout and an interruption.

**Cost.** If the file was the last copy, its owner must be corrected and its suffix `.damaged` removed.

**Tests.** `TestUnreadableFileIsFetchedAgain`. `TestChunkIsFetchedAgainAfterAnyErrorOfItsFile`, `TestLackOfDescriptorsDiscardsNoChunk`.
