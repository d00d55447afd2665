# Quarantine of late producers

**Status:** Replaced by [acknowledged citations](acknowledged-citations.md). Each node now demotes late producers by itself, without reports.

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
[An independent review](../../reviews/quarantine-review.md) adapted the attacks to these rules.

## Attacks on one region

A regional rule has [since been built](../../bugs/withheld-large-blocks.md), and reports [follow other rules](../../bugs/honest-producers-quarantined.md).

`unreported-large` and `false-inventory-large` withhold full blocks from one region. Its producers are fewer than a third, so the quarantine is
late or absent, while every certificate needs that region's signers. On 50 real nodes on `harsh`, the first attack had 10 s intervals with a p99 of
8 to 16 s for its whole length, and 1.9% of the transfers were refused. **This breaks the 12 s that members expect, and is open.** The review's runs
with 25 nodes for 30 s had understated it.

Simulated with 50 nodes on `harsh` for 90 s, p99 in seconds for seeds 0 to 3:

| Attack | Reports of a third of all producers | Or of most of one region's |
|---|---|---|
| `unreported-large` | 10.3, 13.5, 9.4, 14.8 | 4.7, 7.9, 5.2, 8.5 |
| `false-inventory-large` | 16.5, 10.1, 50.7, 11.7 | 6.3, 5.3, 39.0, 5.9 |
| `false-reports-large` | 3.2, 5.0, 7.2, 5.5 | 3.2, 5.1, 7.2, 5.7 |

The regional rule is a dozen lines in `computeLateProducers`, and ends both attacks at about 2.2 s. It was not kept, because it assumes that no region has a
Byzantine majority. Sixteen producers can have one in two regions, and could then quarantine any third of the honest ones. No behavior in the lab
tests that. A safe variant must bound what a region's report does to an honest producer, for example to a smaller block limit.

Seed 2 was another fault. One signer fell behind, so its requests became unhedged. Their retries went to the certificate's signers in order, and each of
ten Byzantine ones took a timeout of 4 to 6 s. Finality stopped for 29 s once the Byzantine signers no longer voted. Unhedged retries now go to the
peers that deliver fastest. Over 35 s, that seed went from 36.4 to 12.7 s. Seven others had 8.9 to 17.9 s before, and 9.0 to 19.3 s after.
