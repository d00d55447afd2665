# Near liars could capture every resend (does not show)

**Found by** reading the journal and the code.

**Suspicion.** One of 16 seeds of `false-region-voting` [had missed 12 s](near-producer-captures-resends.md), on TCP with loss.

**Result.** With datagrams, 22 signers, `harsh` and 5% loss, no transfer took over 6 s in three seeds. On TCP the case belongs to [blocked-udp-with-loss](blocked-udp-with-loss.md).

**Test.** `TestLiarsThatSplitPreferencesOrCensorNearbyKeepEveryTransferWithinThePromise`.
