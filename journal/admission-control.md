# Admission control and the outbox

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
