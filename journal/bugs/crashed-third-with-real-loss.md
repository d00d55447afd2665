# On real TCP, packet loss delays transfers far beyond 12 s

Found by an independent tester (a model), testing with a record of the clients' requests. The reproducers are `crashed-third-with-real-loss` and `first-file-stalls-real-tcp`.
The figures are the tester's, with 10 nodes, 300 ms between regions, an MTU of 1,500 and BBR.

**Symptom.** At 420 transfers/s of 2 KB with three nodes crashed, the slowest transfer took 9.5 to over 60 s with 1% loss, and 26 to 47 s with 2%. Without a crash, 2% gave 24 to 42 s.
Without any loss, the first bulk request of 10 MB took 13 s.

## What the links can carry

The load is 0.9 MB/s, so each of the 7 producers sends each peer about 130 KB/s, in blocks of 130 to 260 KB. BBR has no limit at this loss. CUBIC carries about
1.22 segments / (0.6 s × √loss), which is 29 KB/s at 1% and 21 KB/s at 2%. So the load is possible with BBR, and four to six times too high for CUBIC.

## Cause

Traces of `ss -ti` and of the metrics, once per second, showed three things.

1. **BBR left its startup** within seconds of the first losses, and its estimate fell to the mean load, 180 to 400 KB/s. From there it gains a quarter per eight round
   trips. It also cut its window to 4 segments for two or three round trips in every 10 s, and every certificate needs all 42 directions.
2. **Late blocks were requested from everyone.** A node without a live neighbor in its region then received 4 to 5 MB/s, over the same slow connections.
3. **Δ was capped below the delay** of a lost retransmission, which about 30% of the blocks have on some link at 2%. Rounds closed early and split the votes.

## Fix

- `transport/congestion.go` returns BBR to its startup while the path shows no queue and no heavy loss, by selecting Reno and then BBR. The window stays. That removes
  cause 1, and with it cause 2. `TestConnectionOnALongPathReturnsToBBRStartup` and `TestRestartPolicyRestartsOnlyOnAnUncongestedPath` show it.
- Δ follows the peak delays that two thirds of the producers have, up to 3.75 times the network's Δ instead of 2.75. `TestLossDelayFollowsLostRetransmissionsOfMostProducers` shows it.
- [The router allows for the slow start](first-file-stalls-real-tcp.md).

The slowest transfer of each run of `crashed-third-with-real-loss --bbr`, or of a copy with tracing, with three runs at once on 8 cores:

| Build | 3 crashed, 2% loss, s |
|---|---|
| Before | 21.8 and 30.9, both with refusals |
| Restarts, in three variants of their intervals | 7.1, 9.4, 9.4, 9.6, 10.4, 10.8, 11.4, 12.3 |
| And the router | 8.8, 9.5, 10.0 |
| And Δ | 7.6, 9.1, 12.1; that was a request from just before the fault |
| Final | 7.8, 8.6, 11.3; and 9.0, 9.2, 10.9 while a lag could still start coordination |

With 1% loss, 6.2, 7.3 and 8.7 s, and with 2% and no crash 8.1 s. None of those runs had a refusal. One run each, against the build before:
a healthy network took 2.1 against 3.0 s. With three nodes' uplinks limited to 4 Mbit/s, those took up to 12 against 22 s, and the others 4.5 against 3.6 s.
With four of the seven live nodes on release 0.2.0, 1% loss gave 14.8 and 20.8 s, the latter with refusals, because each sender must restart its own sockets.

**Cost.** Two system calls per active connection in 600 ms. A restarted flow takes more than its share of a bottleneck until the node sees the queue or the loss.

## The lab's loss is milder

The emulation loses no retransmission and has no window. At this load and 2%, the simulator's worst 10 s take about 6 s, and real runs 9 s. A private variant added
1.25 round trips with the probability segments × loss², up to 2.5 µs per byte of pacing, and up to 1.5 round trips to 12% of the large frames. It matched the real runs, with
a mean of 9.4 s and a maximum of 13.7 s in 64 seeds, and served to choose the rule for Δ. It is not in the lab, because it is calibrated only for blocks of about 200 KB.
With it, attacks with 2 MiB blocks took 12 to 23 s on average. **Lying nodes have not been measured on real lossy TCP.**

| Rule for Δ | Crash at 2%, variant: mean, maximum | `large` and `evasive-flip` at 1%, emulation: runs of 80 over 12 s |
|---|---|---|
| At most 2.75 | 9.6, 13.7 | 0 |
| The median peak, at most 3.15 | 8.6, 12.6 | 0 |
| The median peak, at most 3.75 | 8.1, 9.6 | 6 |
| The 33rd percentile, at most 3.75 | 8.4, 11.0 | 0 |

## Tried and dropped

| Option | Result |
|---|---|
| Coordination with 10 producers | 12.6 to 19.1 s in six real runs |
| Coordination after any lag while a producer is suspected, with the median for Δ | Real loss causes false reports of withholding. One real run of six took 15.2 s, and 2 seeds of 96 of the variant up to 17.8 s. |
| No response and no rebroadcast to a peer whose socket holds 1.5 s of unsent data | With CUBIC at 56 transfers/s and 1%: 7, 10, 26 and 46 s, against 8 s and twice over 60. With BBR at 4%: 10.1 to 27.4 s, against 9.7 to 17.7. |
| That, and no response with 512 headers for a recent block | 7, 13, 14 and 27 s with CUBIC. The BBR runs above include it. |
| A longer or shorter conflict delay, a wider tie, a longer switch interval, no reports, a larger routing margin | No gain in the variant |
| An earlier nominator, several connections per lane | Not built. None of four examined runs with the restarts reached a nomination, and CUBIC would need over six connections per peer. |

## What is left

- **Without BBR**, at 1% loss, 420 transfers/s of 2 KB stall for over 60 s. At 42/s, three runs of four took 6 to 9 s and one about 60 s, before and after: copies of late blocks
  fill the links. The script now shows this case by default.
- At 4% loss, BBR gave 9.7, 11.0, 13.3 and 17.7 s.
- A split on `harsh` that heals with a third still cut off had its first checkpoint after 2.4, 8.4 and 8.7 s. Dials take three round trips, twice, and the signers then fetch the
  other side's branch and wait for a nominator's turn. The 5 s of docs/performance.md hold on shorter paths.
- A step of every one-way delay by 0.7 s gave 13.5, 14.0 and 15.5 s once, without refusals. Round trips are the minimum of six samples, so batches miss their slots for some seconds.
- Links of a third that fail every other second cost the other nodes at most 5.9 s. When all links fail for 4 s in every 10 s, transfers take up to 19 s: each failure
  outlasts the reply timeout through TCP's backoff, and the new connections need 2 s more.

## With datagrams

[Datagrams](../decisions/network/uplink-trains.md#results) fixed it wherever UDP passes. The rest is the known issue `blocked-udp-with-loss`, which has the same reproducer.
