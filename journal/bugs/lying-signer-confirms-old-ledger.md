# One lying signer makes an empty node serve an old ledger

**Found by** an independent tester (a model), testing the core. It came from reading the code, and was not shown with a lying process.

**Symptom.** A node with a replaced disk reaches only one cut-off signer of four, and one liar. The liar finalizes with the other two, and reports the old checkpoint. The node becomes `stalled`, and gives 404 for transfers that it had reported as final.

**Cause.** [The way out of `syncing`](empty-node-answers-after-stall-timeout.md) needed reports from more than a third of the signers. That proves that one report is honest, but not that no quorum is left: a liar is in both sets.

**Fix.** The reports must remain too many for any quorum to avoid after a third of the signers is subtracted. That takes 3 of 4, or 67 of 100. It still serves a ledger that has stalled for lack of producers or of links between signers.

**Rejected.** Also requiring that no connected signer reports a later checkpoint. The node is connected to none that would.

**Cost.** While a third of the signers is down, a node with an empty, restored or copied disk serves no reads. It cannot tell that stall from a partition. A node with its own disk is not affected.

**Tests.** `TestEmptyNodeServesNoStalledLedgerThatOnlyHalfOfTheSignersConfirm` fails without the fix. With `TestEmptyNodeServesAStalledLedgerThatAQuorumConfirms`, it replaces a test that required the old threshold.
