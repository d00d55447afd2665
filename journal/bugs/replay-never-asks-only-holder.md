# A replaying node never asked the only signer that had its blocks

Found by an independent tester (a model), testing the operator's tools. Release 0.4.0 does not have it. The reproducer is `replay-never-asks-only-holder`.

**Symptom.** All signers but one pruned, and that one had not signed the end of an old epoch. A node that had lost its disk stayed `syncing` for 303 s instead of 11 s, and then took a snapshot.

**Cause.** Since 559f40b5, the random choice of a peer and the ranking for bulk downloads pass over absent signers, so that liars delay no recent block. A replaying node derives that absence from the old certificate that it is trying to reach, so it never lapsed.

**Fix.** Both ignore the absence while the node's final block is older than the merge depth. No node prunes newer history.

**Cost.** After a stall of that length, the node asks silent signers as often as release 0.4.0 did.

**Tests.** `TestAbsentSignerIsAskedForHistoryThatOthersMayHavePruned`.
