# One deterministic core, and the baseline

**Status:** In force.

## Problem

Three of the promises are about what nodes do under faults that are rare and hard to reproduce. If the protocol ran in
goroutines with sockets and timers, a failure would be seen once and never again.

## Decision

`consensus.Core` is a state machine without goroutines, sockets or a clock. Its `Output` separates what may be sent at once
from what must wait for an fsync, so the simulator can cut the power between the two. The cost is that execution runs on the
goroutine that votes. It is 4 to 5 µs per transfer, so about 8 ms per slot at 8,000/s; tentative execution is limited to once
per slot and 20,000 operations per step. A separate executor goroutine was not built: a vote needs the execution result
anyway, and a node has about one core.

State-store commits are on another goroutine, because their stalls must not delay votes.

## What the protocol's models ruled out

A delay-only model and a small Spin model preceded the code. These rules failed there, and were not tried again. Each attack
is a lying behavior in `internal/lab/liar`.

| Rule | Failure in the model |
|---|---|
| Checkpoints a fixed number of slots apart | Unbounded lag once a view is slower than the step: p99 25 s on `wan` with a third crashed. |
| Leaderless views only | Liars that split every view stop finality altogether. |
| Nominations only after a skipped view | A late notarization shown to one signer makes signers apply different rules; stalls of 67 to 194 s. |
| Skipping on disagreeing votes, or on a third of skips | 33 invalid votes start a cascade; stalls of 24 to 109 s. |
| A local trigger for tie-break views | Signers switch at different views; p99 11 to 12 s on `harsh` without liars. |
| Nominations must be within k of the voter's tip | After a stall every capped nomination is too old, forever. |
| Random nominators without memory | A third of the views fail; p99 up to 17 s on `harsh`. |
| Forgetting `first_voting_view` after a wipe | The Spin model finalizes two different blocks. |

The model also gave a vote lead of 2 a p99 of 1.7 s against 2.0 s for 3. The default is 2; parameters.md has the comparison
with the real code.

## The baseline

Commit `8055a27` is the first that ran the main job at full size, and with `--broadcast-mode tree` it is the baseline for later
comparisons. On 12 cores of a 32-core AMD EPYC machine whose other cores were busy, with emulated `wan` and 10 million
accounts, 3 minutes each, one run:

| Nodes | Offered /s | p50 s | p99 s | p99.9 s | CPU µs per transfer | Peak MiB | Violations |
|---|---|---|---|---|---|---|---|
| 16 | 8,000 | 0.91 | 1.20 | 1.32 | 49 | 420 | none |
| 50 | 2,000 | 1.02 | 1.83 | 2.40 | 95 | 386 | none |
