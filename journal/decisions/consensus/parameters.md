# Slot length, producers per slot, k and the vote lead

**Status:** Partly rejected. The defaults of 200 ms, two producers per slot and k = 32 are in force. The recommended single producer was not adopted, and the vote lead ended with [slot votes](slot-votes.md).

The design's values (200 ms, 2 producers, k = 32, lead 2) came from a model of delays. I varied them in the simulator,
which runs the real protocol code.

**Recommendation: keep 200 ms and k = 32, and move to 1 producer per slot with a lead of 1, with blocks of up to 8 MiB.**
That cuts a third off the latency on `wan` and halves the number of blocks. It is worse after a crash on `wan`, and under
attack on `harsh`. Confirm it with full blocks on separate machines first. This entry changed no default.

## Method

`go test ./internal/lab/simulator -run '^$' -bench Parameters -benchtime 3x`: 100 signers, 50 producers, direct votes, 100
transfers/s, 1% of the messages late. Three seeds of 60 s and the fault's onset are pooled. Skipped views, tie-break
views and anchor overrides are per 100 views, and red blocks per 100 blocks. k is 32, or the honest anticone size where
that is higher (37 for 100 ms, 35 for 4 producers).

The simulator has no CPU time, and its blocks are small. In reality each block costs every node about 0.5 to 1 ms and
tens of messages: 0.5 to 1% of a core per 10 blocks/s.

## One value at a time, on `wan`

| Change | Blocks/s | Healthy: p50, p99, s | Skipped | Tie-break | Overrides | Third crashed: p50, p99, s | Skipped | Tie-break | Overrides |
|---|---|---|---|---|---|---|---|---|---|
| None | 10 | 0.91, 1.29 | 0 | 0 | 0.01 | 1.29, 2.02 | 0.4 | 18 | 0 |
| Slot 100 ms | 20 | 1.01, 1.89 | 1.1 | 22 | 4.1 | 1.22, 2.00 | 0.9 | 70 | 4.6 |
| Slot 400 ms | 5 | 1.31, 1.80 | 0 | 0 | 0 | 1.67, 2.81 | 0 | 0 | 0 |
| 1 producer | 5 | 0.80, 1.24 | 0 | 0 | 0 | 1.32, 2.34 | 0.1 | 1 | 0 |
| 4 producers | 20 | 0.97, 1.31 | 0 | 0 | 0 | 1.31, 1.93 | 0.4 | 19 | 0.5 |
| k = 2 | 10 | 0.91, 1.26 | 0 | 0 | 0.01 | 1.32, 2.07 | 0.1 | 0 | 0 |
| k = 8 | 10 | 0.91, 1.27 | 0 | 0 | 0 | 1.33, 2.03 | 0.8 | 5 | 0 |
| Lead 1 | 10 | 1.06, 1.45 | 0.6 | 97 | 1.2 | 1.23, 1.96 | 1.3 | 95 | 2.3 |
| Lead 3 | 10 | 1.08, 1.48 | 0 | 0 | 0 | 1.51, 2.39 | 0 | 0 | 0 |
| 100 ms, 1 producer | 10 | 0.97, 1.88 | 0.6 | 3 | 0.3 | 1.21, 2.24 | 0.9 | 56 | 0.5 |
| 100 ms, 1 producer, lead 1 | 10 | 0.91, 1.44 | 0.7 | 53 | 12 | 1.20, 2.29 | 0.9 | 68 | 6.0 |
| **1 producer, lead 1** | 5 | **0.59, 0.85** | 0 | 0 | 0 | 1.17, 2.41 | 0.7 | 52 | 0 |

Only k = 2 made red blocks: 1.1% when healthy, and 0.8% after the crash. In an earlier pass, k = 4 made 0.1 to 0.2%, and
k = 128 behaved like 32.

- **I expected shorter slots to be faster, and they are slower.** Blocks take up to 190 ms to arrive. With a slot above
  that, each slot builds on the last, and all signers see one chain. With 100 ms, chains compete and votes split.
- **A lead of 1 fails with 2 producers**, because a signer votes for whichever of the two blocks arrives first. The
  splits then keep nearly all views in tie-break windows. In the earlier pass, whose rules opened those windows less
  readily, it skipped 11% of the views.
- **With 1 producer there is no second block**, so a signer can vote at once. Changing one value at a time hides this: 1
  producer alone gains 0.1 s, and a lead of 1 alone loses 0.15 s.
- **k does not affect latency.** It only has to keep honest blocks blue, which 32 did on `harsh` too.

## The finalists

Slots are 200 ms. Each cell has p50 and p99 in seconds, then skipped views, tie-break views and anchor overrides.

| Scenario | 2 producers, lead 2 | 1 producer, lead 2 | 1 producer, lead 1 |
|---|---|---|---|
| `wan`, healthy | 0.91, 1.29; 0, 0, 0 | 0.80, 1.24; 0, 0, 0 | 0.59, 0.85; 0, 0, 0 |
| `wan`, crash | 1.29, 2.02; 0.4, 18, 0 | 1.32, 2.34; 0.1, 1, 0 | 1.17, 2.41; 0.7, 52, 0 |
| `wan`, equivocation | 1.10, 2.42; 0.8, 71, 2 | 1.01, 2.22; 0.4, 29, 1 | 0.91, 1.91; 0.6, 50, 2 |
| `wan`, mixed lies | 1.38, 4.19; 4.7, 63, 2 | 1.33, 3.62; 4.6, 50, 2 | 1.32, 3.27; 3.8, 68, 2 |
| `harsh`, healthy | 2.51, 3.72; 1.7, 72, 13 | 2.48, 3.58; 1.7, 96, 13 | 1.54, 2.41; 0, 0, 29 |
| `harsh`, crash | 2.67, 4.60; 3.5, 78, 8 | 2.59, 3.93; 4.7, 94, 4 | 2.56, 3.92; 2.7, 65, 8 |
| `harsh`, mixed lies | 3.12, 6.89; 9.8, 73, 12 | 3.18, 7.56; 14, 93, 7 | 3.20, 9.18; 12, 61, 13 |

Red blocks appeared only beside liars: 2 to 11% with 2 producers, and 2 to 4% with 1. The worst single seed on `harsh`
with lies had a p99 of 7.3, 8.2 and 9.7 s, against a limit of 12 s and a goal of 8 s.

Real processes agree for the healthy case. `lindqvist-lab bench --nodes 20 --accounts 20000 --rate 500 --duration 20s
--producers-per-slot N --minimum-lead N`, seeds 1 to 3, alternately, on a shared machine:

| N | p50, s | p99, s |
|---|---|---|
| 2 | 0.93, 0.91, 0.90 | 1.27, 1.21, 1.19 |
| 1 | 0.62, 0.59, 0.59 | 0.84, 0.77, 0.79 |

## What 1 producer per slot costs

- **Capacity.** Five blocks of 4 MiB per second, with 16 of 50 producers down, carry 14 MB/s, and 8,000 transfers/s of
  2 KB need 16 MB/s. `max_block_bytes` must double, and so should the limits on operations and signatures.
- **Larger blocks arrive later.** The gain on `wan` depends on a block arriving within its slot, with about 10 ms to
  spare on the longest path. The 100 ms rows suggest what happens otherwise: about the latency of today's defaults.
  I did not measure full blocks.
- **A dead producer leaves an empty slot**, which is the likely cause of the higher p99 after a crash.
- **The DAG is nearly a chain on a healthy `wan`.** GHOSTDAG then merges parallel blocks only under delay, faults and lies.
- **The lead must follow the producer count.** The lead is a node's setting, and governance can change the count. A lead
  equal to `producers_per_slot`, up to 2, would tie them together.
