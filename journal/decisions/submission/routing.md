# Routing batches to producers

**Status:** Partly replaced by [routing in version 2](routing-version-2.md) and [the router without reports](router-without-reports.md). One producer per batch, the margin and the avoidance are in force. The choice of the producer and the resends have changed.

## Problem

A transfer waits for a block before anything else can happen to it. Sending it to every producer would multiply the bytes
that all nodes receive. Sending it to one makes a miss cost a slot, a block's trip back and another slot, and a third of
the producers may be dead or censoring. So routing sets a part of the median and most of the tail.

## Method

    go test -parallel 1 -v -run 'Latency|LargeFile|Stall' ./internal/submission

One router and 50 real queues run in simulated time, with round trips of 20 to 300 ms, exponential jitter with a mean of
3 ms, and no bandwidth limit. Latency runs from submission to the slot of the first block that can become final. A busy
member sends 50 transfers/s for 3 minutes. A quiet one sends one every 20 s, about 80 in all, so its p99 is close to its
maximum. Faults affect 16 producers. Each row is one seed. None of this was measured on a real network.

## The chosen design

| Case | p50 | p99 | Resent bytes | Copies in blocks |
|---|---|---|---|---|
| Healthy, one batch per slot | 174 ms | 329 ms | 0% | 100% |
| Silent producers, busy member | 200 ms | 697 ms | 2% | 100% |
| Silent producers, quiet member | 193 ms | 556 ms | 0% | 100% |
| Censors, busy member | 202 ms | 662 ms | 12% | 102% |
| Censors, quiet member | 204 ms | 647 ms | 69% | 106% |
| Blocks shown only to the sender | 203 ms | 3.9 s | 17% | 102% |
| Timer up to 60 ms late | 174 ms | 540 ms | 0% | 100% |

A file of 20,000 transfers is in blocks after 0.8 s with 450 B memos, and after 2.2 s with 2,000 B memos.

## Each mechanism alone

Each row changes one constant or line, through `go test -overlay`.

| Change | Case | p50 | p99 | Resent bytes |
|---|---|---|---|---|
| Base margin 4 ms, not 20 | Healthy | 168 ms | 345 ms | 1% |
| Base margin 60 ms | Healthy | 213 ms | 367 ms | 0% |
| No learning from blocks that others awaited | Silent, quiet | 176 ms | 793 ms | 28% |
| No avoidance after an omission | Censors, busy | 268 ms | 929 ms | 78% |
| Resend to one producer, not 2, 4, 8 | Censors, busy | 203 ms | 661 ms | 6% |
| The same | Censors, quiet | 200 ms | 742 ms | 35% |
| The same | Private blocks | 201 ms | 3.9 s | 4% |
| No correction for a late timer | Late timer | 398 ms | 2.7 s | 0% |

The fan-out gains less than expected: avoidance does most of the work. It stays for the worst case, 4.1 s against 7.4 s
with private blocks, and is limited for large messages. The late timer matters most, because a node on one busy core that
wakes after its deadline otherwise misses one slot after another.

## What failed

- **Crediting a producer for an accepted block.** A producer that showed its block only to the sender earned back its
  penalty each time, and p99 was 7.5 s. Credit now needs a final block, a bypass counts twice, and its resend goes to four
  producers. The three changes together gave 3.9 s.
- **One margin for first attempts and resends.** A node 400 ms behind, with three transfers and no new ones, learned nothing and
  resent them too late for a minute (simulator seed 127617). A batch's own margin now grows with its failures.
- **Learning the margin from every attempt.** Resends leave early and succeed, which hid that every first attempt was
  late. With the clock 300 ms behind, p50 was 784 ms and 259% of the bytes were resent. Counting only first attempts gave
  237 ms and 44%.
- **Learning large clock errors at all.** With the clock 3 s behind, p50 is 1.4 s and 1,021% is resent; 2 s ahead, p50 is
  2.2 s. Everything is still delivered, but the service now subtracts the transport's median clock offset first. That
  correction is not part of these figures.

## Decided by reasoning only

- The queue discards a batch that missed its slot. The sender resends it as soon as it sees that block, so keeping it
  would mostly add duplicates.
- An overdue block earns no growing penalty. A node that is cut off would penalize everyone, and route badly for minutes
  after the partition.
- A batch in a block is resent only after finality has passed that block, not after a time. A 10-minute stall then resends
  nothing that is in a block, and the rest at 64 KiB/s, which a test checks. The resends after a split have since got [their own pace](../network/split-backlog.md).
- The transfer time assumes 32 MiB/s and 1 MiB per round trip. Cold connections are slower; this needs a real network.
