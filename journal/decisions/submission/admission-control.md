# Admission control and the outbox

**Status:** Partly replaced by [the queue delay](queue-delay-admission.md), and then [a window](admission-window.md). No admission rule remains. The outbox's log is in force, but [expiries are now entries](../payments/expiry-as-outcome.md).

These admission rules were replaced by [the queue delay](queue-delay-admission.md), and then by [a window](admission-window.md).

## Problem

At twice the sustainable rate, accepted transfers must still finish within 12 s, at 90% of the peak throughput. A healthy
burst, a file of 20,000 transfers or the seconds after a crash must cause no refusal. A size limit cannot do both: the
backlog that one file needs is minutes of work for a member with a small share of the network.

## Method

    go test -v -run 'Healthy|Overload' ./internal/submission/outbox

The real admission code runs against a model: a first-in, first-out network with a fixed capacity and base latency. The
overload lasts 3 minutes, onset included, at capacities of 30 to 4,000 transfers/s and with commits every 0.1 to 2 s. The
model's capacity does not fall under overload, as a real node's may, so a cluster must confirm the figures. The
alternatives were run through `go test -overlay`.

## Options

| Rule | Overload p99 | Throughput | Healthy cases with refusals, of 6 |
|---|---|---|---|
| Size limits only | 62 to 90 s | 98 to 99% | Not run |
| Age: 1/32 of the backlog is older than 4 s + 2 round trips | 8.4 s | 90 to 99% | 5 |
| Drain time: backlog / completion rate exceeds 5 s + 4 round trips | 5.7 to 9.4 s | 96 to 99% | 6 |
| **Both conditions** | 7.6 to 9.4 s | 98 to 99% | 0 |

Age alone refuses until the old operations are gone, and by then the pipeline is empty. Drain time alone has no rate to
divide by when load starts or a file arrives. Each condition covers the other's false alarm.

The first version took the completion rate from fixed 4 s windows. It refused 200 transfers behind a file that drained at
2,500/s, because no window was full yet. The peak of a sliding 2.5 s window refuses none. Its cost is an overestimate when
commits are rare: the 9.4 s above is with one commit every 2 s.

## Real nodes lose capacity to a queue

The model was wrong in the way that its description feared. With 50 nodes on separate machines at 32,000/s, the worst
region's p99 was 41.5 s. On one machine, a line per router every 2 s showed a cycle. CPU, not block space, is the limit, so
the queue is in the nodes' event loops. Views time out, and commits come 10 s apart. One such commit makes the peak rate four
times too high and leaves nothing overdue, so the node admits another 4 s of double load, which is 8 s of work. Meanwhile late
blocks cause resends, and a finality lag over 10 s puts those at 64 KiB/s.

The fix keeps the rule for the first refusal, so a run that had no refusal still has none. After it, and while blocks are
late, the limit is a window: 3 s at the mean rate. That window alone would be dangerous, since liars can hold latency above 3 s and
so shrink it to nothing. They cannot move the median delay of blocks.

    lindqvist-lab bench --scenario overload --rate 44000 --duration 45s --accounts 1000000 --seed N

Sixteen nodes and the driver shared 7 cores, which sustain 22,000/s at a p99 of 4.7 s. Other work shared the machine and its
disk. The p99 is that of the worst region in the worse of the two phases, for seeds 1 to 3.

| Variant | p99, s | Final/s | Resent bytes |
|---|---|---|---|
| Before | 42.8, 53.4, 48.6 | 20,300, 25,900, 28,000 | 53% (seed 1) |
| Only a larger routing margin while blocks are late | 42.1 | 21,700 | 44% |
| **The window** | 11.1, 10.4, 11.4 | 21,500, 23,100, 23,700 | 30 to 32% |
| The window and the margin | 16.4, 12.7, 12.8 | 22,200, 22,700, 22,500 | 26% |
| Both, and no extra copies in the first two resends | 13.7, 17.5, 18.3 | 22,900, 24,800, 21,300 | 20 to 25% |

I expected the resends to be the cause, because half of all bytes were resent. Both router changes did cut them, and both made
the tail worse: the tail belongs to the largest member, whose own lag then adds a second to each of its attempts. Neither is
kept. An earlier attempt held bulk requests for up to 2 s while the node's newest block was late; at 64,000/s on 14 cores it
took p99 from 39 to 27 s, and was dropped too.

The first window ended after 10 s of timely blocks. Longer runs, with 10 million accounts, then had spikes, and shortening
the window made them more frequent. The logs showed why: a window that works makes blocks timely, so it switched itself off, and the
whole overload came in again. These runs took 60 s, two at a time, on a machine whose capacity varied with other work, down
to 12,000/s. So the offered rate was two to four times the capacity.

| Window | p99 at the onset, s | p99 afterwards, s | Final/s |
|---|---|---|---|
| 3 s, ending after 10 s | 17.4, 9.9, 10.2 | 18.2, 13.3, 7.8 | 19,400 to 21,100 |
| 2 s, ending after 10 s | 10.0, 10.1, 10.5 | 15.3, 9.7, 10.7 | 18,900 to 20,700 |
| 1.5 s, ending after 10 s | 10.5, 9.1, 13.4 | 10.4, 15.9, 14.5 | 19,600 to 21,100 |
| 3 s, ending after 60 s | 19.0, 30.5 | 12.9, 7.7 | 18,100 to 19,000 |
| 2 s, ending after 60 s | 10.8, 12.0 | 6.3, 5.6 | 17,600 to 18,900 |
| **2 s, rising to 5 s over 30 s** | 26.7, 11.8, 10.1, 10.9, 10.8, 13.6 | 23.0, 8.1, 7.2, 9.6, 12.5, 10.3 | 12,400 to 18,200 |

The last row ran when the machine was slowest, so the table does not rank it. I chose it over a fixed minute, which only
postpones the second onset, and during which a latency above 2 s from another cause would keep causing refusals.

Alone on the machine, it had 14.6, 13.0 and 10.8 s at the onset and 12.5, 7.5 and 11.8 s afterwards. But with 10 million accounts
those cores refused transfers at 22,000/s and sustained 20,000/s, at a p99 of 3.2 s. So the scenario's rate is 40,000/s, which
docs/performance.md reports. The onset remains at the limit. An earlier first refusal would shorten it, but would also refuse
during a burst that the nodes can still absorb.

## A stall is not an overload

`harsh-byzantine` on 16 nodes had a p99 of 9.85 s, but 2,002 refusals: to the delay check, a finality stall of 6 s looks like
a queue. Refusing does not shorten it. While blocks are timely, the finality lag now extends both limits. The extension ends
at 5 s, since transfers accepted later would miss 12 s anyway, and since a bottleneck behind the blocks, such as a disk, must
still cause refusals.

## The outbox

- **No log record for a resolution.** After a restart the final ledger says what is done, so a transfer costs one append.
- **Expiries are kept forever**, in a small Pebble database. A node that forgot one would take a repeat for a new attempt,
  and pay after it had answered `expired`. The look-up is skipped while the database is empty.
- **One mutex covers the ledger look-up and the insertion**, for 256 operations at a time. A commit is then either visible
  to the look-up or applied to the record later. The router has its own goroutine and never takes that mutex.
- **Tentative states are computed on demand** from the latest chain, so a reorganization has nothing to undo.
- **Truncation first ran only when the log added a segment.** A test under the race detector showed terminal segments
  staying until the next burst. It now follows commits.

    go test -run '^$' -bench Lifecycle -benchtime 20x -cpu 1 -count 3 ./internal/submission/outbox

A 500 B transfer took 5.5, 4.3 and 6.1 µs from submission to its result, including signing, on a shared machine with a
load average of 18. The disk and the ledger were in memory, so a real fsync and the real ID look-up are extra.
