# Signers that restarted in a partition followed a later clock step

Found by an independent tester (a model), testing signers and lost disks.

**Symptom.** Two of four signers restarted in a partition. When three clocks then stepped an hour ahead, ledger time followed for good.

**Cause.** A signer follows and reports every step of its wall clock until a quorum has agreed with it, which in a stall is never. Two such signers were enough to move a third.

**Fix.** If its time follows the last checkpoint, such a signer treats a forward step as a confirmed signer does: it needs more than a third of the signers, and reports at most 250 ms of it. Backward steps, and corrections of a time before the ledger or before the first checkpoint, are followed as before.

**Rejected.** Doing so only shortly after the last checkpoint, as the report suggested: a restart late in a long stall would keep the bug.

**Cost.** If a quorum starts with clocks that are late but after the last checkpoint, and they are corrected before it connects, ledger time now lags until the runbook's restart. A lag can be ended, and a jump cannot.
Fewer late signers suffice if others are down. An independent tester (a model) started two of four signers 40 s late, corrected their clocks, and then started a third with a right clock. Release 0.4.0 paid at once.
With this fix, no node paid for about 40 s, and the third still refused payments a minute after its start, while the lag fell by 3 s per minute. That is outside the guarantee, which needs fewer than a third to start with a wrong clock.
A signer that took its time from other sources still reports a forward step whole, because that corrects a network which started from an old checkpoint's time.

**Test.** `TestSignersThatStartedInAPartitionDoNotFollowALaterForwardStep`.
