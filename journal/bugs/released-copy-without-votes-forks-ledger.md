# A copy that release 0.4.0 initialized passes as the original

**Found by** an independent tester (a model), testing the fixes of vote logs.

**Symptom.** Two of four signers copied their data directories between the `init` of release 0.4.0 and their first start. After a final transfer they lost their tokens directories, and the copies replaced their vote logs with all files.
They voted at once, and another transfer became final at the same position. Release 0.4.0 does the same, and the `init` of this build does not.

**Cause.** Such a log has neither `origin` nor `identity`, so the fix of [copy-without-votes-forks-ledger](copy-without-votes-forks-ledger.md) does not apply. Without the watermark, it equals a log that has never run.

**Open.** Flagging every log without a vote and without an identity would close it. The founders of a ledger that 0.4.0 initialized would then need each other's replies at their first start.
