# A rolling restart confirmed a forward step of the clocks

Found by an independent tester (a model), testing the known issues.

**Symptom.** Three of four wall clocks stepped an hour ahead, and two of those signers restarted in turn. Ledger time jumped for good.

**Cause.** A restarted signer went back to its quorum's time, but kept reporting its whole wall clock. That was the documented way to end a
lag of ledger time, so a restart for any other reason did the same.

**Fix.** A wall clock that a quorum has refuted is reported like a confirmed one that has stepped. Ending a lag now takes a deliberate
act: more than a third of the signers stop at once.

**The assumption that remains.** That act still confirms a wrong step. Its inputs equal those of the real correction, in which the same clocks step forward and the same signers restart.
A quorum that starts with clocks ahead cannot tell them from a long outage either. Keeping the node's time across restarts within one boot was rejected:
it leaves reboots open, and leaves no way to end a lag.

**Cost.** Ending a lag at once stalls finality for the seconds of that restart.

**Tests.** `TestRollingRestartDoesNotConfirmAStepOfTheWallClocks`, `TestRestartOfOverAThirdAtOnceEndsALagOfTheTime`.

**A jump in protocol version 4.** Expiry entries and dated IDs both compare times with the duplicate window, so a jump might have given a paid ID an `expired` entry, whose
retry would pay again. It cannot: both rules count plain ledger time, and a jump only makes the window longer than that. `TestJumpsOfLedgerTimeGiveNoIDASecondEntry`
replays every batch after random jumps of up to 400 windows. The cost of a jump beyond half the window less one lifetime is that IDs dated by a right clock
look too old for other members' nodes.
