# A quorum of retired keys gives a new node another ledger

Found by an independent tester (a model), testing the known issues.

**Symptom.** Copies of the signers from before a key rotation finalize a credit, and an empty node that reaches only them reports it as final.

**Cause.** The node's only trusted input is the genesis file, which lists those keys.

**Fix, if an honest signer is reachable.** The node followed the first chain of epochs that verified, and ignored peers that claimed no later one. It now
compares the last end of each, and searches for the first that differs. If that one is valid too, and neither executed nor in the epochs file, the node
stops and asks for that file. Retired keys can thus stop a new node that lacks the file, instead of deceiving it. The cost is one request per signer
and join. The tests are `TestJoinStopsIfOneSignerProvesAnotherEndOfAnEpoch`, `TestConflictingEndOfAnExecutedEpochStopsNoNode` and `TestUncertifiedEndOfAnEpochStopsNoJoin`.

**No fix otherwise.** In the reproducer, the copies send exactly what the real signers would have sent had they never rotated. That ledger is valid, and
the node must accept it. Only an input from after the rotation separates the two, which is `epochs_file`. Requiring that file was rejected, because the
node cannot tell a recent one from an old one either. Keys that can no longer sign past epochs would need another signature scheme.

**The default in 0.4.0.** Most empty nodes are not new: they have lost a disk, and had that input before. A node now writes the end of each executed epoch and the last
configuration to its tokens directory, and uses them like an epochs file. What remains is a stated assumption. The format of `export-epochs` was
rejected for that file, because each start would verify every certificate and build every epoch a second time. No commit waits for the write.
The test is `TestRetiredKeysCannotDeceiveANodeThatLostItsDataDirectory`.

A neighboring case is fixed: [fewer retired keys than a quorum](quorum-returns-but-snapshot-is-refused.md).
