# Finality under packet loss

**Status:** Replaced by [datagrams](../network/datagrams.md) and [acknowledged citations](acknowledged-citations.md). The packet-loss mode is deleted.

## Problem

No scenario had combined loss with a fault. With 1% loss on `harsh`, a crashed third gave 12 to 24 s and a lying third 13 to 33 s.

The simulator now draws loss per write as the lab's emulator does, and sends requests on the control lane as a node does. It then showed the same
figures, in 1 s per run of 10 nodes. The emulation was not compared with a real lossy link, because the kernel had no `netem`.

A block takes 1.0 s with one retransmission and 1.6 s with two, and almost every block needs two to reach some signer. A round lasts at most
0.8 s, and Δ was 0.6 s. Figures below are the p99 of the worst 10 s on `harsh` with 1% loss at 8,000/s, as means over 6 to 18 seeds of 30 to 50 s. Single
seeds move by a factor of two, and differences below 1 s are noise. "Crash" carries the bytes of 20,000/s.

## What each change gained

Rows are cumulative, with 10 nodes.

| Change | Crash | `evasive-flip` | `mixed` | `unreported-large` |
|---|---|---|---|---|
| None | 11.6 | 19.9 | 13.1 | 20.8 |
| Δ follows the producers' peak delays | 8.6 | 9.6 | 11.2 | 20.4 |
| [Scores for late producers](../../bugs/evasive-third-with-loss.md) | 9.6 | 10.6 | 10.4 | 21.2 |
| Sizes and the stride follow the peaks too, and few blocks in transit are rebroadcast | 8.6 | 9.0 | 10.2 | 19.8 |
| Inventories leave later, and a block counts as in transit for longer | 8.4 | 8.1 | 9.4 | 17.5 |
| [A region's reports](../../bugs/withheld-large-blocks.md); the pacer keeps the lower Δ | 8.9 | 8.7 | 8.8 | 10.0 |
| Routers allow for a retransmission | 7.8 | | 7.9 | 8.8 |

The remaining rows are over eight attacks with nine seeds each.

| Change | Mean | Runs over 12 s or with refusals, of 72 |
|---|---|---|
| The last row above, which had a lower limit for oversized blocks | 9.8 | 12 |
| Only spaced rounds may change the chain | 9.1 | 7 |
| Without the lower limit | 8.9 | 7 |
| The fetcher does not take retransmissions for a slow link | 8.5 | 2 |

- **Two chains.** A round's producers lack the previous round, so even and odd rounds each extended a chain of their own, and each won in turn.
- **The fetcher** took 1.0 s per block for a queue, postponed every request by 1.1 s and stopped hedging. One node then lacked a block for over 10 s.
- **Rebroadcasts** of blocks in transit raised a healthy node's traffic from 3.8 to 14 MB/s, because loss makes every region degraded.
- **The pacer** doubled its contested interval to 4.8 s with the higher Δ.
- **An overload** looked like loss, and its p99 rose to 9.3 s. Delays no longer count while the node's own queues are long: 4.1 to 6.5 s in 8 seeds.

## Tried and dropped

| Option | Result |
|---|---|
| A cap on Δ of 3.5 times the network's, not 2.75 | No gain |
| Rebroadcasts without a byte limit | `unreported-large` 18.5 against 21.2, at twice the traffic |
| Oversized above twice the median plus 256 KiB | 8.0 against 11.2 with 50 nodes. With 10, honest blocks near the limit split the votes: `rival` 8.9 against 7.8. |
| That limit, but at least 1.5 MiB | No gain with 10 nodes, and an attacker can use smaller blocks. |
| A chain change every third round | The same as every second |
| Large fresh blocks wait until the inventories list them | 11.5 or 13.1 against 13.1 with 50 nodes, by the size limit; 8.7 against 8.3 with 10 |
| Detect the loss from a quarter of the producers | No gain with loss. Attacks then trigger it without loss: 8.4 against 6.1. |
| Routers pass over suspect producers for 1.7 s | `false-region` 11.4 against 12.5, with a worse maximum |
| Rounds longer than four slots | Not built: a header cannot ask for them. |

## Results

The worst 10 s of the worst of 8 simulated seeds, with the number of seeds over 12 s or with refusals. Runs with 50 nodes cover the first 15 to 20 s of the fault.
All rows but those marked † precede the last change, which reports a withheld block before it arrives.

| Fault | 10 nodes | With loss | 50 nodes | With loss |
|---|---|---|---|---|
| None | 2.2 | 5.4 | | 7.1 † |
| Crash | 3.0 | 6.9 | | 9.5 † |
| `silent` | 3.2 | 8.5 | | 8.7 † |
| `mixed` | 4.2 | 9.8 | | **12.4** (1) † |
| `evasive-flip` | 5.6 | 9.2 | 5.9 | **13.8** (2) |
| `evasive-large` | 4.9 | **13.4** | | **24.0** (1) |
| `unreported-large` | 6.3 | 10.1 | 10.0 † | **23.3** (4) |
| `false-inventory-large` | 6.3 | 11.0 | **17.7** (1) † | 11.6 |
| `large` | 4.3 | 11.8 | 7.0 | **19.5** (6) |
| `boundary-listed` | 5.4 | 10.6 | 8.3 | **21.1** (5) |
| `boundary` | 5.2 | 10.6 | | **20.4** (3) |
| `adapted` | 3.7 | 6.4 | | **19.0** (4) |
| `false-reports-large` | 5.6 | 9.6 | | **14.6** (2) |
| `liar-region` | 3.9 | 8.9 | | **22.0** (4) † |
| `false-region` | 7.5 | **13.4** | 7.2 | **21.8** (4 or more) |
| `false-region-large` | **13.8** | **17.8** | **40.3** (4) | |
| The 13 other combined attacks | 5.4 | 11.7 | | |

A healthy network without loss is unchanged in the simulator: with 16 nodes and three seeds, 1.0 s on `wan` and 2.2 s on `harsh`, before and after.
With loss and 10 nodes, it went from 9.8 to 5.3 s.

## What is left

[Coordination](../../bugs/attack-onset-with-loss.md) has since addressed this.

With 50 producers, each makes a block every 5 s. Reports therefore take 8 to 10 s to list the attackers, and a stall delays both the list and the
longer stride, which come from the final chain. That onset exceeds 12 s under loss in many seeds. An attack that starts 30 s after the load, not 10 s, is no
better: 8 of 18 runs against 9. A region also needs up to 10 s to fetch a withheld branch, which was not traced.
