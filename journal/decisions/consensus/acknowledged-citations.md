# Acknowledged citations and one fallback

**Status:** In force.

Reports, quarantine, rebroadcasts, the packet-loss mode and the contested mode each answered one attack. Together they exceeded 12 s in 5 of 30
seeds of `echoed-threshold`. [Variant C](liveness-choice.md) replaces them. [Design S](single-mode.md) and [header-first consensus](header-first.md)
were rejected, because each depends on one rotating producer.

Figures are simulated, on the tuning seeds 1 to 3 unless noted, for 30 s: the mean p99 of the worst 10 s (worst seed), in seconds.

| Departure from the prototype | Reason or measurement |
|---|---|
| A signer without a current inventory prevents no citation | An idle network, a partition and release 0.3.0 then need no special case. `mixed`, `wan`, 25 nodes, before shard repair: 2.5 (2.6), against 4.5 (8.2) with a strict quorum. |
| The past of the previous own block stays citable | Otherwise nothing announces a partition's branch (reasoned). |
| A signer prefers no block that omits acknowledged blocks of over a third of the producers | Under `echoed-unmerged`, an empty Byzantine chain stayed ahead and was finalized without transfers. `harsh`, 20 nodes: 7.1 (7.6), against 11.7 (15.3) on two seeds; 50 nodes: 6.7 (7.5). |
| The rank timeout was 2Δ, not 3Δ, until [a later test](coordination-on-real-links.md) | 20 nodes: `echoed-threshold` on `harsh` 5.9 (6.4), against 6.3 (7.9); `mixed` on `wan` 2.5 (2.5), against 2.7 (3.2); `echoed-unmerged` 11.7, against 19.1. |
| The overdue timeout is two rounds and 6Δ | A count of slots does not follow jitter or short slots (reasoned). |
| A capped step may take the slot after the anchor's | At 20,000 transfers/s, a trace showed votes 3 s after the agreement. The mean stayed at 8.4 (9.7), so no gain is shown. |
| The tentative chain follows the supported block | Not measured by itself. 17 to 32% of the results are still reversed under the echoing attacks, and 4 to 12% under `mixed`. |
| No certificate accompanies a block | `echoed-threshold`, before shard repair: 6.5 (7.2), against 6.3 (6.9). |

## What failed

- Leaving the coordination sooner. Ignoring late blocks and equivocators' blocks, or a window of 1 s, raised `mixed` on `wan` from 2.5 to 2.9. The old code had 2.2 (2.6).
- Narrower ties against `echoed-unmerged`: 14.4 (19.8) with 8 slots, and 9.9 (15.3) with 4.
- Avoiding a censor for 40 s instead of 10 s: no consistent gain.

## Demotion

Coordination is slower than a working quarantine, so C alone failed two tests of the settled p99: 7 to 8 s against 4 s, and 3.9 s against 3 s.
Each node therefore demotes, by itself, producers whose blocks repeatedly reach the voters late. That lowered `false-reports-large` on `wan` from 4.0 to 2.6 on one seed.

| A demotion lapses after | Result |
|---|---|
| 30 s | `TestCoordinationEndsAfterAPause` fails, and one settled p99 is 6.8 s |
| Two rotations and 4 s | Settled p99 of 4.4 and 6.1 s |
| Two rotations and 4 s per late block (chosen) | Those tests pass |

That choice used the tests' own seeds. These runs used the new seeds 9001 to 9003, for 40 s, and had no refusal. `harsh` has 5% loss.

| Case | Nodes | Median | Worst 10 s | Reversed |
|---|---|---|---|---|
| Healthy, `wan`; `harsh` | 20 | 0.71; 1.66 | 1.1 (1.1); 2.2 (2.4) | 0% |
| `crash`, `harsh` | 50 | 1.71 | 3.9 (4.4) | 1% |
| `mixed`, `wan` | 20 | 0.85 | 2.2 (2.5) | 4% |
| `false-region-voting`, `harsh` | 20 | 1.67 | 2.5 (2.6) | 0% |
| `echoed-unmerged`, `harsh` | 20 | 1.83 | 5.7 (6.2) | 4% |
| `echoed-threshold`, `harsh` | 20; 50 | 1.88; 4.19 | 5.3 (7.0); 7.3 (7.7) | 7%; 27% |

## The first merge, and the tests that changed

Commit 65f3942e, which had no demotion, failed five simulator tests and was reverted. Its companions had been merged first: resends to four producers and a lower base block limit.
That was a mistake. The new router no longer avoided quarantined producers, and `false-region-voting` on 20 nodes took 15 to 17 s, or 22 to 28 s with large blocks.

With demotion, three tests still failed, and one had lost its precondition. No latency limit, seed or load of theirs has changed.

| Test | Cause | Change |
|---|---|---|
| Late branch | The tentative chain of a coordinating node is about 0.5 s behind, so the branch reversed 160 to 223 entries in 12 runs, where about 164 are required. | The attack's stall and its private branch last 0.4 s longer: 198 to 248 entries, at a p99 of 4.1 to 4.5 instead of 3.8 to 4.1. Only a later release gave 67 in one run, because the votes resumed first. |
| Tactics of `evasive-flip` | It evaded the reports. Being timely while overdue, or while its own node demotes it, was too rare to be seen. | The attacker repeats the honest nodes' count, and is timely until that lapses. |
| Tactics of `false-reports-large` | Its blocks are never merged, so it sent them again to one producer after another, which looked like a timely delivery. | A delivery counts as mixed only by first deliveries. That also removed an exception for `rival`. |
| Overload | [A small member's random burst](../submission/admission-window.md#a-small-members-random-burst). | The product. |
| End of the coordination | It inferred the coordination from the latency 10 s after a pause, but that now ends sooner. | It reads each node's state, and allows 10 s instead of 30 s. |
