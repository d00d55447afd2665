# What plain members cost the signers

**Status:** In force.

## Question

[400 nodes](separate-machines.md#400-nodes) took 17 s beside a lying third, and 100 signers alone 4.7 s. How much of that is the archive, how much is shard repair,
and how much is the machines'? One machine carries 40 nodes at 8,000/s, whose regions are too small for shards. So we began with 50 machines, and took 100 when those did not show the effect.

Every machine has 4 cores, one signer and three plain members, for each of which the lab sets `GOMAXPROCS` to 2. The scenario is `byzantine` on `wan`, with single requests at 8,000/s and an MTU of 1,500.
Times are seconds during the attack. p99 is that of the worst region. *Steal* is the share of CPU time that a machine lost to other tenants. Each row is one run, and no history had a violation.
[The patch](plain-members-at-scale.patch) has the variants behind switches, for commit d83c466f.

## 50 signers do not show it

With 200 nodes and a million accounts, p99 was 4.3 unchanged, 3.7 without repair, 3.7 with four threads, 4.2 with all prototypes of the archive and the repair, and 3.6 without any plain member.
A run with `"share"` took 6.5, but its driver was 3 s behind its schedule.

## 100 signers: finality is timely, and the largest member is not

These runs have 400 nodes and 10 million accounts. The median machine had 3% steal, and the worst 32 to 52%.

| Variant | p50 | p99 | p99 of the other four regions | Event after its response, p99 | Archive, GB | CPU time of a signer; of its core loop |
|---|---|---|---|---|---|---|
| Unchanged | 1.89 | 2% refused | 3.7 to 3.8 | 18.9 | 61 | 34.1; 5.9 |
| No shard repair | 2.25 | 14.1 | 4.0 to 5.7 | 15.5 | 57 | 33.5; 6.3 |
| `"share"` | 1.54 | 10.4 | 3.4 to 4.4 | 10.2 | 3 | 30.2; 4.0 |
| All prototypes, and four threads | 1.95 | 6.0 | 3.9 to 5.7 | 0.9 | 13 | 31.9; 5.7 |

- **In the first three, the worst member was the largest,** which sends 1,600 requests per second. Its machine was 10% idle, and the test network's tunnel took over a core of it.
  In the first run its node fell 12 s behind and refused payments, while no other node's checkpoints were older than 0.8 s on average.
- **Its event stream could not keep up.** An execution trace showed writes of 256 KiB that took 1 to 270 ms, 130 on average, because the connection's goroutines queue behind hundreds of requests.
  That is 2 MB/s. A twentieth of the benchmark's requests, and every creditor, learn the outcome from that stream.
- **The archive costs a signer a ninth of its CPU time,** and half of all traffic. Honest signers served 11 of the 61 GB, where the region's tree needs about 1. A node takes 5 minutes to poll all peers,
  and until it has found a parent, it downloads from the signers.
- **Shard repair was a wrong guess for this tail.** It cost 1 to 2 GB here. The earlier 17 GB arose on machines with more steal, where 92% of the requests delivered nothing.
- **A Byzantine node on the same machine costs nothing.** The median plain member's transfers took 1.51 s beside one, and 1.51 s beside an honest signer. The other three runs agree within 0.01 s.

## Changes

| Change | Its own gain | Its cost |
|---|---|---|
| An event stream that is behind puts up to 8 steps in one write | One run on the bad machines below, within their noise. With all changes, an event followed its response by 0.10 and 0.18 at p99, against 0.32 and 1.72. | Up to 16 buffers of 4 MiB |
| Downloads beyond a keeper's share pause for 5 s after overdue finality, or after a queue delay of 150 ms | 16 and 18 GB instead of 49 and 51. The `"share"` row bounds the gain in time. | Those copies are late for as long as the fault lasts. After a pause of over 5 minutes, they come from keepers and signers, without the tree. |
| A node polls its own region when it starts | Not measured by itself. With the pause, signers served 4.5 GB instead of 11. | One inventory per neighbor |
| A node has one needless repair per second, after a burst of four | None measured: no run here had many repairs. In the unit test, 14 of 50 late blocks are repaired. | A node that has spent the budget pulls a withheld block instead. The simulator's attack tests pass unchanged. |

The pause ends after 30 s without a new entry, because a stall may mean that the signers are lost, and then copies matter most.

Three prototypes were dropped. A pause of 2 s after every needless repair, and no repair while shards of the block arrive (never run), would also apply where repairs are few and useful.
A fixed limit of 12,000 entries per second on downloads would slow the refill of a lost disk.

## Old against new

One cluster ran these in this order. At first, three of its machines had 35 to 43% steal in every run. We replaced them after the third.

| Machines | Build | p50 | p99 | All traffic, GB | Worst steal, % |
|---|---|---|---|---|---|
| Before the replacement | New | 3.45 | **21.9**, and 2,539 refused before the attack | 79 | 40, on eight machines 30 or more |
| | Old | 3.63 | 17.3 | 119 | 43 |
| | Only the event stream's change | 3.10 | 9.9 | 126 | 37 |
| After it | Old | 2.40 | 7.5 | 121 | 13 |
| | New | 1.73 | 5.6 | 82 | 22 |
| | Old | 2.47 | 7.2 | 120 | 13 |
| | New | 1.78 | 4.5 | 85 | 14 |
| | New, `crash` | 1.05 | 2.7 | 73 | 47 |

A further run of the new build was skipped, because its command arrived after its start time. The 15 s before the attack had a p99 of 1.65 and 1.55 with the old build, and 1.54 and 1.26 with the new.

## Answer

Most of the 17 s is the machines': without the three worst, the old build keeps the promise. A lying third withholds its votes, so every certificate waits for the slowest honest signer.
The product's share was about 2 s of p99 and 0.7 s of p50, in two pairs of runs. The limit of 4 s is still missed.

**The changes do not help on machines that lose 40% of their CPU time.** The new build's worst run is the worst of all. It was also the cluster's first, with the most steal, and we did not trace it.
A node that is overloaded by its own member's requests still falls behind, and refuses them.
