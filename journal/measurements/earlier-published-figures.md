# The published figures of releases 0.2.0 and 0.3.0

This was the manual's page on performance before release 0.4.0. Unless a section says otherwise, it measures release 0.2.0 with packets of 60,000 bytes.

Latency is in seconds, from a transfer's scheduled time to its terminal response. A p99 is that of the worst region in the
scenario's main phase, onset included, and a refusal counts as infinite. [Benchmarking](../../docs/development.md#benchmarks) defines the
scenarios and the traffic. Bold values [miss their limit](#misses).

The history checker found no violation. It did not complete in the runs marked †, which ended with transfers pending.

## Setups

All machines are virtual, with 4 AMD EPYC cores. A software network between them adds the delays and takes part of those cores. Its
MTU is 60,000. In most runs, the worst machine lost 10 to 35% of its CPU time to other tenants.

| Setup | Nodes | Machines | Accounts |
|---|---|---|---|
| A | 400, with 50 producers and 100 signers | 100 | 10 million |
| B | 50, all producers and signers | 15 | 2 million |
| C | 1,000, with the roles of A | 225 | 10 million |
| D | As B, with an MTU of 1,500, on commit 8e8ae32 | 15 | 2 million |

Each value is one run of [`lindqvist-lab campaign`](../../docs/development.md#benchmarks) on commit 755c6a3, in protocol version 2.
Commas separate repetitions with different seeds. [The journal](version-2-runs.md) compares them with release 0.1.0.

## From 16 to 1,000 nodes

Healthy, at 8,000 transfers/s for 35 to 60 s. The limits apply at 400 nodes; `large` allows a p99 of 2.

| Nodes | p50 | p99 | CPU per transfer of the median node, µs | Peak memory, MiB | Bytes received per payload byte |
|---|---|---|---|---|---|
| 16 | 0.71 | 1.01 | 55 | 286 | 1.25 |
| 50 | 0.73 | 1.05 | 39 | 275 | 1.63 |
| 400 | 0.77, 0.76, 0.76 | 1.12, 1.09, 1.09 | **25, 26, 26** | 461 | 1.69 |
| 1,000; costs include a Byzantine phase | 0.85 | 1.37 | 28 | 760 | 1.96 |
| Limit | 0.8 | 1.2 | 20 | 2,048 | 2 |

In a small network, each node serves more of the clients.

## Latency

At 8,000 transfers/s, unless the scenario states otherwise.

| Scenario | Setup | Main phase, s | p99 | Limit | Goal |
|---|---|---|---|---|---|
| `crash` | A | 180, 180, 60 | **2.67**, 1.56, 1.61 | 2 | 1.2 |
| `byzantine`, mixed | A | 180 | 2.33, **2.69**, **2.69** | 2.5 | 1.6 |
| `harsh` | A | 45 | 2.69 | 2.8 | 1.8 |
| `harsh-crash` | A | 60 | **3.53** | 3.5 | 2.2 |
| `harsh-byzantine`, mixed | A | 180 | **5.12**, 4.01, **6.51** | 4.5 | 3.2 |
| `delay-step` | A | 48 | 4.76 | 8 | 5 |
| `max-size` | A; B | 60 | **0.2% refused, and 5.38 over all regions**†; **2.76** | 2.5 | 1.3 |
| `burst-40k` | A | 90 | **30% refused** | 3 | 1.5 |
| `large-signers` | A, with 400 signers | 30 | 1.25 | 2 | 1.2 |
| `large`, a third lying | C | 40 | **7.03** | 3.5 | 2 |
| `idle` | B | 45 | 0.93 | 1.2 | 0.7 |
| `steady-client-signed` | B | 45 | 1.72 | 1.8 | 1 |
| `steady` | D | 45 | **3.96** | 1.2 | 0.8 |
| `lossy`, with 1% of each machine's packets dropped | B | 90 | 1.09 | 3 | 1.4 |
| `gray`, worst 10 s | B | 45, 210 | 2.09, 2.07 | 3 | 1.5 |
| `wide` | B | 45 | 3.28; no red block | 4 | 3 |
| `wide-byzantine` | B | 180 | **16.7 with 1,073 refusals**, 6.28 | 8 | 5 |
| `late-branch` | B | 95 | 4.31; 27,573 entries reordered | 6 | 3 |
| `payroll` | B | 90 | Slowest file 3.44; others 1.20 | 4; 2 | 2 |
| `greedy`, worst of four phases | B | 120 | 1.45; none refused | 2 | 1.2 |
| `acceptance` | B | 90 | 2.58 | 3 | 2 |
| `member-failover`, Go client | B | 120 | Slowest payment 2.16, and credit 2.18 | 5 | 2.5 |
| `upgrade` | B | 100 | 1.82; activation 1.48 | 6 | 3 |
| `overload --rate 70000` | B | 60 | **10.1**; 32,740/s final | 6 | 3 |

With one attack alone, on setup B for 120 to 180 s:

| Attack | p99 on `wan`; limit 4.5 | p99 on `harsh`; limit 7.2 |
|---|---|---|
| `evasive-flip` | 3.02 | |
| `mixed-all` | 2.38 | |
| `boundary-listed` | 3.23 | |
| `split-confirmation-large` | 3.93 | |
| `false-inventory-large` | **4.73** | **10.9** |
| `unreported-large` | **4.86** | **1.9% refused, and 8 to 16 in the 10 s intervals without refusals** |

## Ordinary packets

These runs of `bench --packets --submit client` have 25 nodes on `wan`, on one machine of 32 cores, with packets of 1,500 bytes. The load is 8,000 transfers/s for 16 to 20 s after
the lead-in, or 7,000/s for 24 to 60 s in the overload. Each value is one run's p99 over all regions.

| Scenario | `--link-mbit` | p99 | Limit | Goal |
|---|---|---|---|---|
| `steady` | 1,000 | 1.09, 1.06, 1.14 | 1.3 | 1 |
| `steady` | 200 | 1.77, 1.65, 1.83 | 2.5 | 1.5 |
| `link-overload`, accepted transfers | 50 | 4.5, 4.2, 4.0 | 12 | 6 |
| `max-size`, all nodes on one disk | 1,000 | 2.3, **5.0, 4.5, 5.9, 3.04**, 2.0 | 3 | 1.5 |
| `max-size`, data in memory | 1,000 | 2.5, 2.0 | 3 | 1.5 |

The journal has the runs [with loss and with blocked UDP](../decisions/network/uplink-trains.md#results).

With `--signers 15 --producers 15 --plain-link-mbit 20`, ten [subscribers](../../docs/consensus.md#subscribers) have 20 Mbit/s, and about 2% of the transfers each.

| Scenario | Their p99 as debtors | As creditors | Limit |
|---|---|---|---|
| `steady` | 1.06, 1.04, 1.04 | 1.12, 1.06, 1.14 | 1.2 |
| `max-size` | 1.73, 1.61, 1.98 | 1.90, 2.13, 2.18 | 2.5 |

At 25,000 transfers/s, a subscriber that downloads the whole archive needs **1.5 to 1.9 times** the CPU of release 0.3.0, against a limit of 0.4. [The journal](../decisions/network/subscribers.md#measurements) has the method.

## Recovery

On setup B.

| Scenario | Result, s | Limit | Goal |
|---|---|---|---|
| `partition-split`, 10 minutes | Finality in 2.7; latency normal in 10, after 1,333 refusals | 5; 30 | 2; 10 |
| `partition-split-roles`, 10 minutes | Finality in 2.3; latency normal in 10 | 5; 30 | 2; 10 |
| `partition-split-no-refusal`, 10 minutes | Finality in 2.3; **951,755 transfers still pending after 150**† | 5; 120 | 2; 45 |
| `power-loss`, with unsynced writes dropped, on setup D | Finality in 4.6; nothing lost | 10 | 3 |

## How much GHOSTDAG decides

| Setup A, worst run | `steady` | `harsh` | `crash` | `byzantine` | `harsh-byzantine` | Limit |
|---|---|---|---|---|---|---|
| Nominations per 100 checkpoints | 0 | 0 | 0 | 0 | 0 | 1; 5 with a third lying |
| Blocks that leave a tip uncited | 1.0% | **4.5%** | 0.7% | 85% | 87% | 2% when healthy |
| Tentative transfers reversed | 0.2% | 0 | 0.7% | 4.7% | 8.2% | 2% when healthy |

Healthy networks with slow or large blocks leave more tips uncited: 2.2% in `greedy`, 7 to 8% in `acceptance` and
`steady-client-signed`, and up to 37% in `wide`, `max-size` and `burst-40k`. The last also reverses 2.5% of the tentative transfers.

In the simulator, anchors displace no block from plain GHOSTDAG's order in `steady`, `uneven`, `harsh` and `crash`. In `max-size` they
displace **11%**, against a limit of 5%.

## Cost per node

On one machine, alternating with release 0.1.0, three to six times. The links give each method and commit.

| Cost | Measured | Ratio to 0.1.0 | Limit |
|---|---|---|---|
| [Rate of 7 nodes with 2 cores](capacity.md) for 2 minutes, with files in memory | 90,000/s in two of three runs; **the lead-in has refusals**. Release 0.3.0 [refuses more](../bugs/overload-admitted-late.md) of such a step. | 1.33 | 90,000/s |
| CPU per transfer of a node that is no party, at 40,000/s | 6.3 to 7.1 µs | **0.79 to 0.81** | 8; ratio 0.67 |
| [CPU per own transfer](../decisions/api/request-pacing.md), through the Go client | 31 to 44 µs | 0.13 to **0.20** | 60; ratio 0.16 |
| The same, with one HTTP/2 request each | 151 to 194 µs | 0.43 to 0.64 | 250; ratio 0.66 |
| The same, with one HTTP/1.1 request each | 118 to 148 µs | 0.50 to **0.76** | 250; ratio 0.66 |
| [Events per second](../decisions/api/json-codecs.md) on one stream | 157,000 to 166,000 | 1.45 to 1.84 | 100,000 |
| [Resident memory](fixed-costs.md) with a synthetic full duplicate window and a full outbox | 1,927 to 1,940 MiB | | 2 GiB |
| Idle signer of 100: cores; disk growth per day | 0.026 to 0.031; 0.38 to 0.42 GB | | 0.05; 0.5 GB |
| [GHOSTDAG blocks per CPU second](node-cost.md), 50 in flight, k = 124 | **9,800** to 11,900 | 0.96 to 1.03 | 10,000; ratio 0.83 |

## Large files

Seconds for 100,000 rows on a devnet of four nodes, in three runs. [The journal](file-speed.md) has the method.
The [peak rate](../../docs/ledger.md#quotas) takes most of the time of sending.

| | Sending | Rerun | Statement as CSV |
|---|---|---|---|
| CSV | **6.2 to 6.6** | 1.4 to 1.5 | 0.7 |
| pacs.008 | **11.0 to 11.8** | **4.3 to 5.0** | 0.9 to 1.0; as camt.053, **1.7 to 1.9** |
| Limit | 4 for CSV, 6 for pacs.008 | 2 | 1.5 |

## Against CometBFT

16 nodes on one machine, with the same 16 cores, delays and load. CometBFT v0.40.1 uses its application-side mempool.
[The journal](cometbft.md) has the tuning, the commits and every run.

| Figure | Lindqvist | CometBFT |
|---|---|---|
| Highest rate with a p99 within 3 s, one run of 30 s | 70,000/s: **3.3 times**, against a limit of 7 | 21,000/s |
| p99 with a third crashed, at 2,000/s, two runs | 1.16, 1.15 | 3.70, 2.40 |

## Roofline

| Resource | Bound | What the rest is |
|---|---|---|
| Latency on `wan` | About 0.5 s: one trip to a producer, one to the signers and two rounds of votes, each up to 150 ms | The wait for a slot, one more slot for a block that is merged, and the relay within a region |
| Bytes per payload byte | 1.0 | 1.5 shards per data shard, so that a third of the relays may fail; votes and headers |
| CPU per client signature | 15 µs in a batch with cached keys | |
| Disk | 4 MB/s of payload | About 650 B are stored per transfer, with the indexes |

This is the CPU profile of a member that sends a fifth of 40,000/s, in µs per transfer of the network. The bounds assume hashing at 1.2 GB/s,
one write to the page cache, and 1 GB/s of JSON.

| Stage | Measured | Bound |
|---|---|---|
| Execution, Merkle log and final state | 2.6 | 1.3 |
| Receiving, decoding and sending blocks | 2.5 | 1.5 |
| JSON and HTTP | 4.3 | 0.6 |
| Outbox and router | 3.0 | 0.4 |
| Memos | 1.9 | 0.6 |
| Member history; block log | 1.4; 0.5 | 0.3; 0.4 |
| Garbage collector and scheduler | 1.9 | |

## Misses

| Miss | Cause |
|---|---|
| `unreported-large`, `false-inventory-large` | A third of the producers withhold 2 MiB blocks from one region, whose signers every certificate needs. The measured commit had no [coordination](../../docs/consensus.md#coordination). With it, 50 simulated nodes on `harsh` took at most 9.7 s in `false-inventory-large`, and 11.6 s with 1% loss. |
| `harsh-lossy-byzantine` | Without datagrams, simulated attacks [exceed 12 s](../reviews/promise-check-of-version-4.md#review-of-the-changed-fault-tests). With 25 real nodes, the lead-in missed its 5 s, with 5.6. The loss is emulated, and [real TCP is slower](../bugs/crashed-third-with-real-loss.md). |
| `false-region-large`, `false-region-voting-large` | The measured commits had no [acknowledged citations](../../docs/consensus.md#citations). With them, attacks still miss their limits [on separate machines](../decisions/consensus/coordination-on-real-links.md#on-the-machines). |
| `byzantine`, `harsh-byzantine`, `large` | The measured commit had no [acknowledged citations](../../docs/consensus.md#citations), so Byzantine producers split the votes for 20 to 40 s. The run of `large` was all onset. |
| `crash` | The p99 was about 4 for the first 10 to 20 s, and at most 1.7 afterwards. The load generator was up to 1 s late. |
| `wide-byzantine` | Finality slowed near the end, and the largest member's node fell 9 s behind. The cause is not known. |
| `steady` on D, and the lead-ins there (5.6 and 7.5) | At that MTU, the software network carries only a few hundred Mbit/s per machine. Whether that is the whole cause is not known. |
| `burst-40k` | Nodes with one core finalize about 28,000/s, and admission refuses the rest. |
| `overload` | Admission [assumes a capacity](../decisions/submission/admission-window.md) until it has measured one. From 20 s after the step, the p99 over all regions is 4.5 to 6.4. |
| `partition-split-no-refusal` | About 4 million transfers drain at about 25,000/s. By default a stalled node refuses transfers, which bounds that backlog. |
| CPU at 400 nodes, and the ratios | Signatures take [a third of a node's time](fixed-costs.md#signatures) at 400 nodes. At high rates, no function has more than 5%. |
| `max-size`, `harsh-crash`, uncited tips, displaced blocks | Not traced. |

Not measured on this commit: `soak`, `uneven`, `partition-region`, `partition-region-max-size`, and `member-failover` through HAProxy.
