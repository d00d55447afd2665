# Real packets in the lab

**Status:** In force.

## Problem

Every published figure came from delay inside the process, or from packets of 60,000 bytes. TCP counts its windows in packets, so both hid
the slow start, most of the cost of loss, and bursts. Release 0.3.0 with 25 nodes at 8,000/s on `wan`, on 32 cores:

| Links | p50/p99, s | Bytes per payload byte |
|---|---|---|
| MTU 60,000, unlimited | 0.72/1.05 | 1.1 |
| MTU 1,500, unlimited | 1.8/2.7 | 1.2 |
| MTU 1,500, 1 Gbit/s | 2.0/3.5 to 3.7 | 1.7 |
| MTU 1,500, 200 Mbit/s | 6.3/12.3 | 3.7 |

400 nodes on separate machines at an MTU of 1,500 had a median of 3.1 s and refused 7%, nearly all as `syncing`.

## Options

| Option | Result |
|---|---|
| A model of TCP in the emulator | [Tried earlier](../../bugs/crashed-third-with-real-loss.md). It held for one block size, and says nothing about UDP. |
| `netem` | Absent from the kernels on which the tests run |
| Separate machines | 117 core-hours for four runs, in which the machines' own limits were unknown |
| **A namespace and a TUN device per node, with a forwarder in user space** | The kernel's own TCP and UDP, for about 1 ms per direction |

The forwarder is the parent process, and the driver its child at a lower priority, so neither the driver's garbage collection nor a node
delays packets. The driver sets the conditions over a socket pair, which makes the scenario's partitions and degradations apply to UDP too.
A first version ran one `host` command per node with a fixed start time, which wasted 20 s per run.

## What misled us

The forwarder is a bottleneck of its own. Each packet costs a read, a write and the receiver's whole TCP stack. 12 cores carry 25 nodes at 8,000/s
only while nothing is repeated, and two such runs at once on 32 cores gave twice the latency of one. Late packets look like a full link, so nodes then
measure 200 to 600 Mbit/s on a link of 1,000. The report therefore states whether a run was valid. A run close to that limit, 30 ms, is doubtful too.

Dividing the rate and the links by four keeps every upload time, and gave the same latencies within 0.4 s. Votes then take a larger share of the link.

## Segmentation offload

`max-size` sends 7 Gbit/s, and its refusals were the forwarder's. It now takes and delivers runs of packets in one system call, as a network card does.
It still applies loss and queues to each packet, and ends a run at a loss or after 0.4 ms. One run each, as p50/p99 in seconds:

| `max-size` | A system call per packet | Offload |
|---|---|---|
| 15 nodes, 4,000/s, 8 cores | 21.6/28.1; packets 42 ms late | 1.47/2.38; 11 ms |
| 25 nodes, 8,000/s, 32 cores; the second also has a better order of shards | 5.0/8.8 with refusals; 36 ms | 1.36/2.31; 4 ms |
