# Bug: blocked-udp-with-loss (open)

**Cause.** A TCP connection on a long path loses a round trip or more with each lost packet, and starts slowly. [Datagrams with parity](../decisions/network/uplink-trains.md#results) avoid both. Where a firewall blocks UDP, nodes fall back to TCP.
The README had three rows for this. Each case has its own entry, with the attempts to fix it. All figures are for 300 ms between regions.

| Case | Effect on TCP | With datagrams |
|---|---|---|
| [A crashed third, on real packets](crashed-third-with-real-loss.md) | Without BBR, 1% loss can cost over 60 s, with refusals. With BBR, 12 s can be exceeded from 2% on, or at 1% by a first bulk request of 10 MB. | Within the limit |
| [The nearest producer begins to lose 30% of its packets to the other regions](lossy-near-producer-delays-bulk.md) | A first bulk request of 0.6 MB takes 8 to 13 s. | 1.8 to 2.6 s |
| [A lying third at 1% loss, simulated](attack-onset-with-loss.md) | 12 to 26 s in many runs, sometimes with refusals. A crashed third once gave 13 s. That is [worse than with release 0.3.0's rules](../reviews/promise-check-of-version-4.md#review-of-the-changed-fault-tests). | 4 to 8 s |
| [A crashed third at 1% emulated loss, with 2 KB at 5,000/s](../reviews/reproducers-on-version-4.md#failures) | 10 to 22 s, where release 0.3.0 took 6 to 9 s. One run each. | 2.5 to 3.5 s at 2,000/s. Four cores did not carry 5,000/s. |

## An attempt in the fork choice

An independent tester (a model), testing the known issues, found that three tests had been moved from TCP to datagrams, and failed on TCP. All figures below are simulated, on `harsh` with 1% loss: the p99 of a run's worst 10 s.

**Cause.** A block takes 0.3, 0.9 or 1.5 s, and about 1.0 s at the median. The longest round lasts 0.8 s, and caps Δ at 0.6 s.

- A round closed after 2Δ, before its slowest block had arrived, so signers voted apart.
- The median alternated between 0.4 and 1.0 s, at different times at each signer, and with it their rules for a block in transit.
- Each round's producers lack the previous round's blocks, so chains interleave.

**Change,** in [a patch](blocked-udp-with-loss.patch) that is not applied. A median above the longest round is held for 10 s, up to 1.2 s, and three times its excess postpones a round's deadline. It needs late blocks from more producers than can be Byzantine.
The first version lacked that condition, and held the median of the first few samples.

| Runs | Variant | Mean | Above 12 s |
|---|---|---|---|
| The 18 of `TestPacketLossBesideAFaultyThirdKeepsThePromisedLatency`, which were also used for tuning | Before | 11.3 | 6 |
| | Only the deadline | 10.2 | 2 |
| | The change | 9.1 | 0 |
| 28 new ones: a crash and six attacks, on 10 to 25 nodes | Before | 12.6 | 14 |
| | The first version of the change | 11.5 | 10 |
| | And longer timeouts for ranks, lateness and omitted blocks | 11.3 | 8 |
| | And no demotions | 11.6 | 12 |
| | Rounds of up to six slots alone | 12.6 | 14 |
| | Those rounds with the hold, and the excess added once to the deadline | 9.3 | 2 |

Differences below about 0.7 s are noise. These gained no more than that, or lost, in 12 to 14 runs each: a larger Δ for all timeouts, an earlier or later coordination, a longer time in transit,
citing nothing from the previous round, later repairs, a later fallback to a lower rank, and a routing margin of one more round trip.

With it, the crash and `unreported-large` pass that test on TCP. `evasive-flip` misses the settled limit of 9 s in one of six runs, with 9.2 s. Attacks on 20 nodes and more still exceed 12 s.

**Why it is not applied.** A signer that was paused for 2 s receives a burst of late blocks, and then holds their delay for 10 s. That failed `TestEveryAttackTakesEffectAndIsSurvived/version_3/periodic-late-branch`, where the attack no longer took effect.
All other tests of the simulator passed, except that the mutation test was not run. Ignoring medians above 2 s, which the patch also does, did not help. The next thing to try is to start the hold only after late blocks have arrived at two times at least a second apart.

**Left.** The three tests of packet loss still run only on datagrams. The simulator has no congestion window, and nothing here was run on real lossy TCP.
The Python scripts of the first two cases above are in `internal/lab/knownissues/testdata/network` at commit d83c466f.

**Tests.** `TestKnownIssuesStillShow/blocked-udp-with-loss` runs `boundary-echoed` on 25 nodes, with 1% loss again instead of 3%. `TestBlocksThatOneRegionLacksKeepThePromisedLatency`, which has no loss, runs on TCP again.

## Rule for version 5

A header's preferred stride may also be 6. It may not be 5, because every stride must divide the period of 12 slots, so a producer that computes 5 states 6. `MaxStride` then bounds Δ at 0.9 s, and the merge capacity that governance checks must allow for it.
The table's last row used that rule with a threshold of 0.8 s for the hold. Its two misses were up to 15.2 s, so it does not close the bug alone.
