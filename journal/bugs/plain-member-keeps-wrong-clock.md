# Bug: plain-member-keeps-wrong-clock

**Found by** independent testers (models), testing the core and following earlier leads.

**Symptom.** If the producers were no signers, a plain member kept a wrong clock after a restart, and followed a later step of it (`plain-member-follows-clock-step`).

**Cause.** It needed more than a third of all signers to confirm or correct its time, and was connected to fewer.

**Fix.** The clock says how many samples it lacks, and the node dials that many further signers every 2 s. The connections close when idle. A lower threshold was rejected, since the signers of one region could then set a member's time.

**Cost.** Up to a third of the signers get one more connection for a minute after such a member starts.

**Tests.** `TestPlainMemberDialsSignersToCorrectItsClock`, `TestPlainMemberAsksForSamplesUntilItsTimeIsConfirmed`.
