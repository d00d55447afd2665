# The simulator

**Status:** Partly replaced by [the replica](../consensus/replica.md) and [the cost model](simulator-costs.md). The event queue, the checker and the random seeds are in force.

## Problem

The promises must hold under combinations of faults that a real cluster meets once in thousands of runs, and a failure
there cannot be repeated. Latency must also be known for 100 signers, which one machine cannot run as processes.

## Design

This is the design of commit 54507ad. [The replica](../consensus/replica.md) and [the costs](simulator-costs.md) replaced parts of it.

`internal/lab/simulator` drives the production `consensus.Core`, router and catch-up server from one event queue. A seed
fixes every draw, and `TestSeedDeterminesRun` compares two runs. Lying nodes are the same `liar` code as in real processes.

| Part | Simulated as | What that hides |
|---|---|---|
| Network | Delay, loss, duplication, reordering; one-way and flapping partitions | TCP, bandwidth |
| Broadcast | Two hops of delay | Shards, which have their own tests |
| Processes | Pauses, clock steps, power loss | CPU time, data races |
| Disks | A power loss keeps a random prefix of the unsynced records; empty disks; backups with and without the vote log | File formats and the state store, which have their own crash tests |
| Signatures | Hashes; a liar holds only its own key | Their cost |

The checker sees every honest vote, block and commit when it happens. It checks the vote rules as well as the promises,
because a broken rule seldom leads all the way to two conflicting checkpoints. After the faults, every honest node must
be current and have resolved its transfers within 60 s, in half of the lying runs while the liars continue.

A random seed has 4 to 7 signers among up to 9 members, 1 to 6 faults, and usually 8 to 25 s of load. Half of the seeds have
liars with up to three behaviors. Half shorten the merge depth, so that pruning happens. Committee changes are one of the
faults. Half pass votes through the node's batching filter, and a quarter use regional relays. Small networks need
exactly one or two faults to reach the quorum's edge, and cost about 0.1 s of CPU each.

## Does it catch bugs?

`TestPlantedBugsAreCaught` requires a safety violation for each:

| Planted bug | Caught at seed | As |
|---|---|---|
| No chain check in a vote | 0 | A vote for a block that does not extend the last checkpoint |
| No fsync before a vote | 0 | A vote sent before it was synced |
| A quorum one too small | 2 | Two notarizations in one view |

## What it found

- **No finality after the faults, in 2 of 2,000 seeds.** Tie-break votes named a window that had already passed. The 300
  seeds of the test suite missed it. `TestTieBreakWindowsFollowFastSplitViews` now builds the case.
- **Latency over the limits** under `partial-delivery` and `balance`, and honest nominators failing after split views.
  [byzantine-latency.md](../../measurements/byzantine-latency.md) has these three.
- **A flaw in its own benchmark.** `worst` split views from time 0, so a long tie-break window was open before the attack
  began. The test that requires each attack to have an effect exposed it.

## The long run

`lindqvist-lab simulate` ran seeds 0 to 99,999 at commit d6ae13f, in 40 parts, for 2.3 hours of CPU. No seed failed.

| | All | With liars |
|---|---|---|
| Seeds | 100,000 | 50,047 |
| Epoch changes | 17,573 | 8,733 |
| Steps | 1.6 billion | |
| Transfers | 6.7 million | |

Catch-up, branch merging, vote batching and the step after a stall changed afterwards. Seeds 0 to 4,999 ran again at
commit c1507b0, without a failure.
