# Ordinary packets on separate machines

## Question

Release 0.3.0 refused 7% of the transfers with 400 nodes on 200 machines at an MTU of 1,500, and had a median of 3.1 s. One machine of 32 cores carries only
40 nodes at 8,000/s, so it cannot show large regions, where blocks travel as shards, or the fan-out of a producer among 100 signers.

1. How much of that failure is the test network's, whose tunnels cost CPU time for each packet? Two machines answer that.
2. Does the release already fail with only the 100 signers and producers, and does this build? That needs 50 machines.
3. Only if they pass: do 300 further members change the result?

## The test network

Two idle machines carry 1.5 Gbit/s of TCP and 1 Gbit/s of UDP packets of 1,200 bytes without loss. So the tunnels' rate is not the cause.
Under the benchmark, a machine of 4 cores with two nodes sends 200 Mbit/s, and its tunnel takes half a core. The median machine loses about 20% of its
CPU time to other tenants, and the worst 60%. Every run below has that handicap, and its slowest member usually ran on such a machine.

## 100 signers on 50 machines

Half of them produce. The network is `wan`, with a million accounts, the Go client, and 30 s after the lead-in. Each row is one run on the same machines.
The build is commit db096901, which still has the stacked liveness modes.

| Build | Rate | p50, s | p99 of the worst region, s | Bytes per payload byte |
|---|---|---|---|---|
| 0.3.0 | 8,000/s | 2.31 | 6.00, and 244 refused | 2.28 |
| TCP, two runs | 8,000/s | 1.33, 1.29 | 2.97, 3.33 | 2.36, 2.37 |
| Datagrams | 8,000/s | 1.24 | 2.57 | 2.62 |
| Datagrams | 2,000/s | 0.80 | 1.32 over all regions | 3.37 |
| Datagrams | 16,000/s | 3.73 | 6,787 refused | 2.22 |
| TCP, 2 KB transfers | 8,000/s | 41% refused | The history check did not complete | |

**The release fails without the 300 plain members,** so their number is not the cause.

- **The first "datagram" run used none.** The lab's nodes dial through a hook, which took host names unresolved, so the accepting side opened no session.
  The fallback hid that, except for the count of unauthenticated packets. It is the first of the TCP runs.
- **Each node received every block twice.** Three quarters of the blocks left a tip uncited, and the bytes match the redundant coding that producers
  use for a contested block. We infer a cycle: late blocks cause redundancy, which makes blocks later.
- **A producer's burst overflows its own interface.** That queue of 2,000 packets dropped about 2% of all packets, which accounts for the 5.5% of the datagrams that were lost.
  One sampled node had measured 1.8 Gbit/s on its idle uplink, which the tunnel does not sustain beside a busy node.

## With acknowledged citations

The next question is whether that build, which has no redundant coding, ends the cycle on the same layout, and what a crashed or lying third costs it.

Commit 9e661b5e ran on 50 other machines of the same kind, once per row, at 8,000/s unless stated. On `harsh`, the network itself dropped 5% of the packets between regions.

| Scenario | p50, s | p99 of the worst region, s | Bytes per payload byte | Uncited tips |
|---|---|---|---|---|
| `steady` | 0.80 | 1.60 | 1.85 | 3.5% |
| `crash` | 0.96 | 1.99 | 1.88 | 0.3% |
| `byzantine` | 1.75 | 4.72 | 2.75 | 50% |
| `steady` at 16,000/s | 2.32 | 17.8, and 727 refused | 2.46 | 42% |
| `harsh-crash` | 2.48 | 6.43 | 2.21 | 22% |
| `harsh-byzantine` | 5.09 | 13.8 | 3.60 | 82% |
| `harsh-byzantine`, `echoed-threshold` | | 27% refused, and the history check did not complete | | 87% |

The cycle has ended, and the datagrams' loss in `steady` fell from 5.5% to 0.5%. Shard repair now multiplies the traffic instead. Beside a crashed third on `harsh`,
14,000 requests caused 4.6 GB of shards and gave 208 blocks. Under `echoed-threshold`, repairs were 35 GB and pulls 21 GB, beside 40 GB of regular shards.

## 400 nodes

With subscribers, the 300 plain members receive only filtered blocks. Question 3 remains: do they change the result of the 100 signers? Each of 100 machines runs one signer
and three plain members.

Commit 9003bbc0 ran each row once on `wan`, with 10 million accounts, single requests at 8,000/s, and a main phase of 40 s. No history had a violation.

| Scenario | p50, s | p99 of the worst region, s | Limit | Release 0.3.0, on 200 machines |
|---|---|---|---|---|
| `steady` | 1.04 | 2.08; lead-in 4.52 | 2 | p50 3.1, and 7% refused |
| `crash` | 2.04 | 3% refused, all in one region; the others 5.3 to 6.0 | 3 | Not run |
| `byzantine` | 4.35 | 17.0, and none refused | 4 | p50 7.8, and 16% refused |
| `steady` at 25,000/s in bulk, for 30 s | 6.16 | 41% refused; 14,500/s were final | | Not run |

**They do change it: every row misses its limit, and is worse than with 100 nodes.** The builds and machines differ too, so we cannot attribute all of that to the plain members.

- In `crash`, the only node of that region that fell behind was a busy plain member. Its machine lost up to 60% of its CPU time to other tenants, and had none to spare.
- The archive was the largest traffic: 47 of 115 GB in `steady`. It yields only to a queue on the link, and these tunnels are short of CPU time instead.
- Shard repair cost 4.4 GB in `steady` for 134 blocks, and 17 GB under `byzantine`.

## Answer

The release's failure is mostly its own: it appears with only 100 nodes, on machines on which later builds refuse nothing. The [runs on one machine](../decisions/lab/real-packets.md) point to TCP on long paths,
and these to the redundant coding that late blocks kept switched on. We did not measure those two apart here. What remains is traffic that competes with blocks when CPU time or bandwidth is short: repairs, pulls and the archive.
[Later runs](plain-members-at-scale.md) separated the machines' share of the remaining latency.
