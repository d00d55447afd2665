# The audit omitted checks (partly fixed)

Found by an independent tester (a model), testing the known issues. It has no reproducer. The audit already lists IDs that are repeated at any age.

**Late timeouts.** The audit now fails if a chain block leaves a reservation open after its `settle_by`, unless the block has half of its limit of timeouts. A policy's timeout is postponed by stalls, which follow from the blocks' anchors, and no entry states those.

**Signatures stay unchecked.** The log commits to operations, not to their batches, and nodes prune the blocks. An export could have them only for unpruned history, in a new format and through a new route, and old history never. That is a feature. A forged batch needs over a third of the signers to be faulty.

No code was tried for the remainder. An export holds neither a batch's signature nor a block's anchor, so both checks need a new export format, and for pruned blocks a log that commits to them.

**Tests.** `TestReplayRequiresTheTimeoutAfterSettleBy`. `TestKnownIssuesOfTheAPIStillShow` shows the unsigned batch.
