# Bug: two-proposals-stop-ledger

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** Two proposals each removed one running signer. Their deciding votes were accepted at two nodes within one checkpoint, and no quorum was left.

**Cause.** The guard judges the final configuration at admission, and the ledger enacts against the one that the vote meets.

**Fix.** A vote for a nearly decided proposal is also checked together with each earlier proposal that is nearly decided. Only earlier ones count, so two never block each other, and one needs the votes of over a third to count.

This is partial. It does not cover more than two votes, or a tenth of the members' votes, that are in flight for one proposal, a concurrent `update`, or a signer that fails while the vote waits in an outbox. That needs a rule of a later protocol version: a vote enacts only if the members' roles, states, keys and addresses are those of the block that its batch cites.

**Cost.** A proposal waits for the enactment, withdrawal or expiry of an earlier, nearly decided one if the two together are unsafe.

**Tests.** `TestVoteIsRefusedIfItIsUnsafeAfterANearlyDecidedProposal`.
