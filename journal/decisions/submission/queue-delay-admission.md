# Admission by queue delay

**Status:** Replaced by [a window on unfinalized work](admission-window.md). Headers still report the queue delay, and the limit is still divided max-min fairly.

This replaced the rules of admission-control.md, and [admission-window.md](admission-window.md) has replaced it.

## Problem

Three regimes with 18 constants refused by the age of a member's own operations. A Byzantine stall thus caused refusals with
CPU to spare, a real overload was noticed after 4 s or more, and every member was refused alike.

## The mechanism

    limit = observed load × (1 + (target − queue delay) / correction time)

Each node divides the limit max-min fairly by the members' loads in recent blocks, and admits its member's share. The limit
follows the observed load, so there is no rate to learn or to forget. It exists only until 3 s after the last excess.

Producers report their queue delay in the header. That needs no new message, and matters when a member's node is faster than the signers.
The (f + 1)-th highest of the last 2f + 1 producers counts.

## Simulated

`TestOverloadIsRefusedAtItsSource`: four of 20 members step to twice the CPU capacity for 30 s. Three or four seeds. Throughput is a share
of the CPU's limit, which is higher than any rate with a tolerable latency.

| Variant | First refusal, s | p99, s | Throughput | Refusals of other members |
|---|---|---|---|---|
| The old rules | | 26 to 28 | 42 to 47% | 62 to 110, with those at the start |
| Median wait of blocks, target 150 ms | 1.6 to 2.8 | 28 to 33 | 2 to 55% | 82 to 271 |
| And one copy per resend | 1.6 to 2.4 | 12 to 21 | 60 to 89% | 0 |
| And the mean wait of all messages, and resend timeouts that follow it | 2.0 to 3.2 | 9 to 13 | 80 to 95% | 0 |
| Target 100 ms, correction in 400 ms | 1.2 to 1.6 | 4.6 to 5.5 | 87 to 90% | 0 |
| Target 75 ms, correction in 300 ms (later code) | 0.8 to 1.8 | 4.9 to 6.3 | 80 to 81% | 0 |
| And a mean over 0.6 s, not 1 s | 0.5 to 1.1 | 3.4 to 6.0 | 76 to 80% | 0 |
| **And a start only at 110 ms** | 0.8 to 1.1 | 3.9 to 5.3 | 78 to 81% | 0 |

The last row has a separate start because `max-size`, which is sustainable, reached 72 ms. `delay-step` and `full-blocks` stayed below 50 ms
at the two nodes that were traced, and `wide-byzantine` at every honest node (one seed each, no refusal).

My first version was no better than the old rules, and I suspected the controller. A trace showed blocks of five times the offered
size. Late blocks had caused resends, every copy entered a block, and the duplicates made blocks later. **Admission cannot
work while the router multiplies the admitted load.** Measuring only blocks also missed long steps of the core, which the waiting votes reveal.

With senders faster than the signers, only the reports act. The old rules had a p99 of 25 to 32 s at 0 to 42%. With the last row but one it was 6.8 to 9.4 s at 80 to 88%, and the first
refusal came after 2.1 to 2.9 s. Discounting reports by four, for fear of oscillation, gave 17 to 21 s instead of 12 to 14 s at the target of 150 ms.

## Real nodes

    lindqvist-lab bench --scenario overload --nodes 7 --rate 36000 --duration 20s --accounts 200000 --protocol-version 2

Seven nodes and the driver had four cores, which other work also used. These are single runs, so only large differences count.

| Variant | p50, s | p99, s | Accepted in the 23 s from the step | Resent share of the sent bytes |
|---|---|---|---|---|
| The old rules | 7.7 | 21.3 | 414,000 | 21% |
| Target 100 ms | 3.5 | 11.1 | 709,000 | 2% |
| Target 50 ms | 2.5 | 6.9 | 588,000 | 2% |

The target of 75 ms lies between them. A lower one would refuse a sustainable load, since one full block occupies the core for about 50 ms.
**The limit of 6 s is missed here.** At 50,000/s, before the routing margin followed the queue delay, old and new both had 16 s.
The wait in the operating system's queues is not measured. cpu-shortage.md continues this.

## Decided by reasoning

- **The minimum wait, as in CoDel, does not work.** On saturated real nodes it was often zero, between waits of 300 ms and more.
- **A commit counts only beyond 1 s.** A slow disk would otherwise throttle its member forever, and gain nothing.
- **10,000 transfers per second are always allowed.** One pause of 200 ms exceeds the target, and must not cause refusals on a quiet network.
- **A request is admitted whole,** and the debt ends with the overload, so a payroll file is never cut by this rule.
- **"Finality is behind" is one age,** 12 s, for admission, resends, `expired`, the API's `is_current` and the diagnosis. The core's
  thresholds for `syncing` compare two checkpoints instead, and the stall timeout is the operator's.
