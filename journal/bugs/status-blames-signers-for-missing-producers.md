# A cut-off node blamed the signers

**Found by** an independent tester (a model), testing the signers' recovery.

**How it showed.** A subscriber without a link to any producer said that too few signers run, while its checkpoints advanced.

**Cause.** The diagnosis took every `stalled` for a stall of finality.

**Fix.** A node that is cut off does not diagnose the signers' votes.

**Cost.** None.

**Test.** `TestDiagnosisNamesTheCause`, for a signer too. The reproducer passes.
