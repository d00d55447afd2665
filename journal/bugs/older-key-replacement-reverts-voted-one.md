# An older key replacement reverted a voted one

Found by an independent tester (a model), testing governance. The reproducer is `older-key-replacement-reverts-voted-one`.

**Symptom.** Of two `--replace-keys` proposals from version 1 or 2, the abandoned one could be enacted after the other.

**Cause.** Those versions do not record whether a vote wrote a key, so the guard took every later key for a thief's.

**Fix, since [replaced](key-replacement-reverts-voted-one.md).** The guard reads the chain block that ended the epoch. If it has no applied update or revocation of the member, a vote wrote the key. Looking for a vote instead would let a thief fake one with a proposal of its own.

**Cost.** One chain block is read once per such epoch. A node that lacks the block, as after a snapshot, still permits the vote; so does every node if the member sent an update in that same block.

**Test.** `TestKeyReplacementOverridesTheOldKeyButNotALaterVote`.
