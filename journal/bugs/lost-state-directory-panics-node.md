# A node without its `state/` panics at every start

**Found by** an independent tester (a model), testing a record of clients' requests. Releases 0.3.0 and 0.4.0 have it too.

**Symptom.** After any change of epoch, a node that had lost `state/`, or had an older copy, and had kept `blocks/`, ended each start with a nil dereference. It named no recovery step.

**Cause.** The start restored every stored block into the DAG, also those of epochs that the state did not have. An inserted block's epoch is checked, so the DAG's rules assume that it is known.

**Fix.** The start omits blocks of later epochs. A block's epoch is at least its parents', so the rest is closed under ancestors. The node fetches the others again when it reaches their epoch.
The other places that ignore an error of `GetEpoch` were read: each takes a block in the DAG, or an epoch that has ended.

**Cost.** None.

**Test.** `TestNodeWithoutItsStateIgnoresStoredBlocksOfLaterEpochs`, for a signer and a plain member. It panics without the fix. The tester's script passes, also with `--outdated`.
