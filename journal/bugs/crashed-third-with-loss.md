# A crashed third with packet loss took over 12 s

Found by an independent tester (a model), testing under stress. The reproducer is `crashed-third-with-loss`.

**Symptom.** On `harsh` with 1% loss and a third crashed, transfers of 2 KB took 12 to 24 s and were refused.

**Cause.** Δ followed the median delay of blocks, but the slowest signer decides. Rounds closed before their blocks arrived, blocks in transit counted as rare and
were not merged, and routers missed their rounds.

**Fix.** Nodes detect the loss from the producers' peak delays, and allow for it. [packet-loss.md](../decisions/consensus/packet-loss.md) has each rule, the failed attempts and the costs.
The reproducer's worst 10 s had 7.3 s. Beside two other reproducers, without any idle CPU time, it had 17 s and refusals.

**Tests.** `TestPacketLossBesideAFaultyThirdKeepsThePromisedLatency`, `TestLossDelayFollowsRetransmissionsThatTheMedianMisses`,
`TestAlternatingChainsConvergeUnderPacketLoss`, `TestOwnQueuesDoNotCountAsPacketLoss`, `TestRetransmissionsDoNotPostponeRequests`.
