# Quarantine of late producers

## Problem

`split-confirmation-large` delayed transfers by over 22 s on separate machines, but by under 5 s on one machine and in the simulator.
A trace of 100 real nodes, with each node's bytes by message type, gave the cause. An honest node sent 10 MB/s of shards, 5 MB/s of rebroadcasts
and 4 MB/s of whole blocks on request, for 4 MB/s of payload. Most of it carried Byzantine blocks that no transfer needed. The machines' links
saturated, honest blocks arrived 4 s late at some signers, and every signer is needed. Loopback and the simulator have the bandwidth.

All earlier rules [tried to deliver every block](block-availability.md) faster. The attacker chooses how many bytes that takes.

## Options

| Option | Result |
|---|---|
| Late producers only lose ties | The state before. |
| A byte budget per producer at the relays | Not built. Honest blocks range from 7 KB to 2 MB at one load, so a budget that they never exceed leaves the attacker most of its volume. |
| A size limit that follows the load | Built too, as a [validity rule](block-limits.md). It bounds timely attackers, but not the cost of withheld blocks. |
| **Spend nothing on a late producer** | Chosen. Lateness calibrates itself: a large block that arrives in time has done no harm. |

Real nodes, p99 of the worst region in seconds, one run each. The runs with the quarantine include [the other changes to the fork choice](one-chain.md).

| Attack, for 30 to 40 s | Before | With the quarantine | Its last 10 s |
|---|---|---|---|
| `split-confirmation-large`, 100 nodes | No finality for 30 s | 4.32 | 1.63 |
| `boundary-listed`, 100 nodes before and 50 after | 30% refused or open | 4.09 | 1.38 |

An honest node then sent 5.3 MB/s. In the simulator alone we would have rejected the quarantine: `mixed` gave 3.67 with it and 3.41 without.

## How long a report lasts

Each late block used to add 12 s, so a producer that mixed in harmless behaviors dropped off the list and split the votes again. A report
now lasts 30 s, and doubles when the producer is late again after it has lapsed. Doubling on every late block would exclude an honest node for
many minutes after one bad half minute. The attacks `evasive-flip` and `evasive-large` behave well exactly while they are listed.

The list used to apply one to two periods after its blocks were final, so that all nodes switch at one slot. It now follows the latest final
block, which saves about 3 s of each onset. Nodes differ only while a certificate is in transit. The simulator showed no difference.

## What is left is the onset

Every producer can split the votes once or twice before it is listed. On 100 real nodes under `mixed`, the 10 s intervals of the first 40 s
had a p99 of up to 3.1 s, and most later ones 1.2 to 1.5 s. Traces of those onsets on `harsh` showed three faults in dissemination:

| Fault | Fix |
|---|---|
| A region with 8 Byzantine members among 20 got 12 of the 13 shards that it needed, and waited 1.1 s for a repair. | A degraded region's relays take two shards. |
| A small block was rebroadcast whole, so receivers counted it toward its own producer's limit, which an equivocator had used up. They pulled it 1.5 to 2.4 s later. | Rebroadcasts use shards. |
| Empty Byzantine blocks counted as possibly in transit, and were not rebroadcast. | Tiny blocks always are: 4.68 against 4.82, simulated. |

Excusing a block once if only its parents were late did not help (4.82 against 4.69): it also gives each attacker another turn.
[An independent review](quarantine-review.md) adapted the attacks to these rules.
