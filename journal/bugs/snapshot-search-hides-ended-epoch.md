# The search for a snapshot hid why restored signers did not vote

Found by a failure of `TestRestoredSignersFinalizeNothingUntilTheyGiveUpTheLaterEpoch` on a loaded machine. It has no reproducer.

**Symptom.** For over 8 s, the status said only "asking the signers for a snapshot", and not that the epoch had ended.

**Cause.** That activity replaced the whole reason. It lasts for 10 s or more while too few signers respond.

**Fix.** Before a proven epoch, the reason also has `catching up from epoch`, for which the runbook has a step, and the signer's own reason.

**Cost.** None.

**Tests.** `TestSearchForASnapshotHidesNoEndedEpoch`.
