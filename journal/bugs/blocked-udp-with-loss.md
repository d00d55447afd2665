# Bug: blocked-udp-with-loss (partly fixed)

**Cause.** A TCP connection on a long path loses a round trip or more with each lost packet, and starts slowly. [Datagrams with parity](../decisions/network/uplink-trains.md#results) avoid both. Where a firewall blocks UDP, nodes fall back to TCP.
The README had three rows for this. Each case has its own entry, with the attempts to fix it. All figures are for 300 ms between regions.

| Case | Effect on TCP | With datagrams |
|---|---|---|
| [A crashed third, on real packets](crashed-third-with-real-loss.md) | Without BBR, 1% loss can cost over 60 s, with refusals. With BBR, 12 s can be exceeded from 2% on, or at 1% by a first bulk request of 10 MB. | Within the limit |
| [The nearest producer begins to lose 30% of its packets to the other regions](lossy-near-producer-delays-bulk.md) | A first bulk request of 0.6 MB takes 8 to 13 s. | 1.8 to 2.6 s |
| [A lying third at 1% loss, simulated](attack-onset-with-loss.md) | 12 to 26 s in many runs, sometimes with refusals. A crashed third once gave 13 s. That is [worse than with release 0.3.0's rules](../reviews/promise-check-of-version-4.md#review-of-the-changed-fault-tests). | 4 to 8 s |
| [A crashed third at 1% emulated loss, with 2 KB at 5,000/s](../reviews/reproducers-on-version-4.md#failures) | 10 to 22 s, where release 0.3.0 took 6 to 9 s. One run each. | 2.5 to 3.5 s at 2,000/s. Four cores did not carry 5,000/s. |

## A first attempt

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

## Timeouts for slow blocks

About 2,500 simulated runs each drew a seed, a scenario and random values for up to 25 rules, and a regression gave each rule's effect by itself. The standard error is 2 to 3%.
Traces of the slowest runs then showed two causes that no single timeout had revealed.

- **No block was preferable.** A signer prefers no block that omits acknowledged blocks of 2.5Δ ago. With loss, every honest block does, and preferences stayed at the anchor for 8 s.
- **No liar was demoted.** A block counted as late at the time of its repair, which a third of the honest ones reach. In one run each liar had about 190 such counts and each honest producer 60, so all saturated.
  The voters' inventories at 3.5Δ gave 175 against 2.

While the stride is 4 or was so in the last 10 s, or the median block takes longer than that round, these apply:

| Rule | Effect on the p99 with TCP and loss |
|---|---|
| A round's deadline is 3Δ instead of 2Δ | -6% and -11% in two series |
| Δ is the blocks' whole delay, up to 0.8 s, instead of three quarters | -2 to -7% |
| A block needs an acknowledgment from 3.5Δ on, instead of 2.5Δ | 0 to -5% |
| A preferred block must include those of 5Δ ago (3.5Δ at other times) | -2 and -8% |
| A block is late from 3.5Δ on, and not at its repair | -4%, together with the deadline. It also brings the settled p99 of `unreported-large` from up to 19 s to about 7. |

Two more apply at all times. Coordinating signers treat twice as many blocks as a tie, which gave 0 to -5%. One late block demotes a signer that casts no votes in every layout, which gave attacks on datagrams -9%.

**What failed.** These gained nothing, or lost:

| Change | Result |
|---|---|
| Rounds of six slots, which would have needed version 5 | 0%, so version 5 has no such rule |
| A longer window for the blocks' growth, also a rule of validity | +5% |
| Repairs at twice the median delay; at 0.6 of it | +12%; +6% |
| A routing margin of one more round trip | 0 to -5%, but +16% for attacks from most of the producers |
| Δ up to 1.2 s | 0 to -3%, but +10% for those attacks |
| An agreement timeout of 6Δ | -9 to -15% for those attacks, where it now applies. On TCP it gave single runs of 20 and 24 s. |
| Earlier nominations, an earlier or later coordination, repairs during it, more copies of a resend, halving saturated counts | Within the error |

## What is left

The three scenarios of the first test, with six seeds that no tuning used:

| Scenario | Worst 10 s, before | After | Settled, before | After |
|---|---|---|---|---|
| A crashed third | 9.0 to 11.8 | 7.9 to 11.7 | 8.2 to 9.9 | 6.7 to 7.8 |
| `evasive-flip` | 8.3 to 12.6 | 8.2 to 14.2 | 7.5 to 12.5 | 7.2 to 10.9 |
| `unreported-large` | 10.4 to 18.4 | 8.6 to 12.1 | 8.0 to 17.0 | 6.4 to 8.4 |

The mean fell from 11.1 to 9.9 s, but 3 of 18 runs exceed 12 s on both sides. Runs on real packets gave no verdict: at a load average of 110 to 190 on 32 cores, this build and release 0.4.0 both missed 12 s, mostly before the fault.
One later run of ten nodes at 2,000/s, at a load average near 100, took 11.4 to 12.8 s in every interval, before and after a third crashed, and refused nothing. So real TCP probably misses 12 s without any liar too.

Beside liars, TCP with loss still exceeds 12 s, mostly in the first 10 s of an attack, before the liars are demoted. So the attacks of the three tests of packet loss still run only on datagrams.
Even with the liars demoted in advance, those runs took 7 to 11 s. A real fix probably needs redundancy on TCP itself, such as copies of votes and shards on several connections.

The simulator has no congestion window, so it does not show the case without BBR.
The Python scripts of the first two cases above are in `internal/lab/knownissues/testdata/network` at commit d83c466f.

**Tests.** `TestPacketLossBesideAFaultyThirdKeepsThePromisedLatency` runs its crash on TCP again, with its seeds and limits. `TestSlowBlockIsLateOnlyLongAfterItsRepair` has the rule for late blocks.
`TestKnownIssuesStillShow/blocked-udp-with-loss` runs `boundary-echoed` on 25 nodes.
