# A key replacement of version 2 reverted a voted one

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** An abandoned `--replace-keys` proposal of version 1 or 2 could be enacted after a later one, if the member had sent an update in the enacting chain block, or the node lacked that block.

**Cause.** Those versions do not record whether a vote wrote a key. The [earlier fix](older-key-replacement-reverts-voted-one.md) inferred it from the block, and permitted the vote in doubt, so that a thief could not block its key's replacement.

**Fix.** A ledger takes votes only from version 3 on, where a thief cannot outdate a new proposal. The guard therefore counts every write from before version 3 as voted, and reads no block. That deleted the reader and its cache.

**Cost.** A replacement that was opened before version 3 must be proposed again if the member changed one of those keys before version 3.

**Test.** `TestKeyReplacementOfVersion2DoesNotRevertAVotedOne`.
