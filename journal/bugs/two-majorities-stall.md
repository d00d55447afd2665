# Two apparent majorities could stall finality (does not show)

**Found by** reading the journal and the code.

**Suspicion.** Liars can make two chains appear supported, and one simulated run stalled for 16.6 s [before a timeout was raised](../decisions/consensus/coordination-on-real-links.md#two-majorities).

**Result.** `two-majorities` and `echoed-regional` on 22 signers, `harsh` and 5% loss had no transfer above 7.7 s in three seeds each. In 24 more runs on 16 signers, the worst p99 was 8.3 s. Ten nodes on real packets, at 2,000/s and 1% loss, took 3.9 s in one run. At a load average above 110 they took 18 s and more, as did release 0.4.0.
That proves no bound for every schedule. Nominations start after 20Δ without a finalization whatever the preferences are, and need an honest nominator's turn.

**Test.** `TestLiarsThatSplitPreferencesOrCensorNearbyKeepEveryTransferWithinThePromise`.
