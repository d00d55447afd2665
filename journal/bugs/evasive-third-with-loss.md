# Under packet loss, the quarantine held honest producers

Found by an independent tester (a model), testing under stress. The reproducer is `evasive-third-with-loss`.

**Symptom.** With 1% loss, `evasive-flip` delayed transfers by 13 to 33 s for as long as it ran.

**Cause.** Every honest block was sometimes late. The counts of late blocks saturated, and ties went to the highest member index.

**Fix.** Most of the gain is [the higher Δ](../decisions/consensus/packet-loss.md), with which honest blocks are rarely late. The scores alone gained nothing measurable with 10 nodes.

- A score decays, and only one above twice the median is reported. Ties go by a rotating public order.
- A block that was delivered selectively weighs 4, one that only waited for its parents 0.25, and any other late one 1.
- Under loss, one late block is no report. With 30 nodes, that took four attacks from 11 to 3 runs of 32 over 12 s.
- The onset of loss clears a node's scores.

The reproducer's worst 10 s had 9.3 s.

**Open.** With 50 nodes, the attack's onset exceeded 12 s in 2 of 8 seeds, with up to 13.8 s. Three seeds had 27 to 47 s before.

**Tests.** `TestPacketLossBesideAFaultyThirdKeepsThePromisedLatency`, `TestOnlyOutliersAreReportedWhileEveryProducerIsSometimesLate`, `TestEqualScoresFavorNoMemberIndex`.
