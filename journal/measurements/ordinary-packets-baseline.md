# Release 0.3.0 on ordinary packets

**Status:** A measurement of release 0.3.0. It led to [datagrams](../decisions/network/datagrams.md) and [the pacer](../decisions/network/full-links.md). [Later runs](separate-machines.md) used fewer machines.

Commit 4099572. Times are seconds, as p50/p99. Each is one run unless it is a range. No history had a violation.

**The published latencies depend on packets of 60,000 bytes.** TCP counts its windows in packets, so they hid slow start and most of the cost of loss.

## One machine

The prototype of [the packet forwarder](../decisions/lab/real-packets.md) ran on 32 otherwise idle cores, with 25 nodes at 8,000/s on `wan`, for 25 s after the lead-in. Ranges are three alternating runs.
"Datagrams" is the prototype of [the datagram transport](datagram-prototype.md).

The scenario is `steady` with `--submit client`, and the forwarder had 8 workers. `lindqvist-lab bench --packets` now runs such a network.

| Links | TCP | Bytes per payload byte | Datagrams | Bytes |
|---|---|---|---|---|
| MTU 60,000, unlimited | 0.72/1.05 | 1.1 | | |
| MTU 1,500, unlimited | 1.8/2.7 | 1.2 | | |
| MTU 1,500, 1 Gbit/s | 2.0 to 2.1/3.5 to 3.7 | 1.6 to 1.7 | 0.9/1.4 to 1.5 | 1.1 to 1.4 |
| MTU 1,500, 200 Mbit/s | 6.3/12.3 | 3.7 | **41, and 10% refused** | **7.8** |
| 10 nodes, 2,000/s, `harsh-byzantine`, 1% loss | 4.1/9.4 | 1.3 | 1.7/3.0 | 2.0 |

- At 1 Gbit/s, TCP's bursts overflow the queues, which drop about 3% of the packets. In the first of those runs, the forwarder dropped another 0.1%.
- **The payload needs 37 Mbit/s, yet 200 collapse.** Repairs and resends add to the queue that delayed the block. The prototype makes that worse; its uplink pacer stayed at 1 Gbit/s.
  A node must find its link's rate by itself, across all peers, before datagrams become the default.
- 10 nodes at 2,000/s on 40 Mbit/s had 1.9/4.0 with TCP.
- 50 nodes at 8,000/s exceed 32 cores, so those runs give no latency. They do show the same collapse, on both transports: 41 to 54 GB moved, about three times what the offered load needs,
  while under 5% of the main phase was answered.
- Regions of five nodes get blocks whole, so these runs do not cover shards.

## 400 nodes on 200 machines

Two nodes per machine, at an MTU of 1,500, with 10 million accounts. Each region had one machine of 4 cores, nine of 3 (with the other producers) and thirty of 2. The driver had 8.

| Scenario | Result |
|---|---|
| `steady`, 8,000/s | p50 3.1. p99 4.9 to 6.7 in four regions. **7% refused,** nearly all as `syncing`, and most in the fifth region. 75% of the blocks left a tip uncited, and 44% of the tentative results were reversed. |
| `byzantine`, 8,000/s | p50 7.8, and **16% refused**. Its healthy lead-in was as bad, and the driver was up to 4 s late, so this says little about the attack. |
| `harsh-lossy-crash`, 2,000/s, real loss | 5.1/7.7; healthy lead-in 3.9/6.8 |
| `harsh-lossy-byzantine`, the same | 5.1/11.8; slowest 12.9 |

The machines explain an unknown part of the first two rows. Their tunnels carry a few hundred Mbit/s, less than the advised 1 Gbit/s for a producer. They were about half busy, and lost
typically 10% and up to 45% of their CPU time to other tenants. On one producer's machine, the interface queue dropped 0.5% of the packets, and sampled long paths had windows of 28 to 40 packets.
A control at 2,000/s on `wan` did not start, because 35 s of set-up were too few. Allow 45 s, and write the driver's wait so that it ends when a run fails.

These four runs took 15 minutes, or 117 core-hours.
