# State that an adversary can make differ

**Status:** In force.

## Problem

Three attacks within the fault assumptions worked on 0.1.0, although 100,000 seeds had passed. The lab's adversaries had used
only the intended message paths.

| Attack | On 0.1.0, in the simulator |
|---|---|
| Certificates in a restart reply with a wrong nonce | The filter cached them, the machine ignored them, and the filter dropped all honest votes. Finality never resumed. |
| Producers cite 120 equivocations each, to one honest producer | It imported them on many budgets; its peers had only one for it. p99 30 s and no recovery, with 16 and with 50 producers. |
| One producer of 50 cites 191 invented parents | 3,581 messages per node and second, instead of 213. |

The rules that came out: a layer may drop a message only for what the next layer has confirmed, and an honest node may cite only
what every other will import on its budget.

## Votes

Only certificates that the machine outputs make votes obsolete. That alone had a second hole: the machine also output
certificates of an epoch that storage had published and it had not entered, without storing them. It now ignores those, and an
assertion checks that it holds what it outputs. Skip and tie-break certificates are never output, so their late votes are now verified.

My first version changed what sets the finalized view and missed the per-statement condition. The attack still stalled
the network, which is why the lab keeps it as a behavior and not only as a unit test.

## Equivocations

Protocol version 1 has no rule against them, so the remedy is the producer's choice of parents.

| Option | Result |
|---|---|
| A larger or pooled import budget | Not built. A producer's imports grow by the same factor, so the asymmetry stays. |
| Cite no block of a known equivocator | Not built. Evidence sent to half of the producers would split them for 10 minutes. |
| Cite at most 16 blocks that were not the first of their slot, and quadruple the import rate | The prototype. It counts no bytes, its rate assumes 50 producers, and variants of old slots are each the first at their victim. |
| **A quota of blocks and bytes that includes an equivocator's backfill, and a refund at finalization** | Chosen. An honest peer owes only its unfinalized citations, at any block rate. The budget for wasted imports is unchanged. |

The quota's size is a trade-off. p99 in seconds on `wan`, with a Byzantine third, one figure per seed:

| Blocks | `sponsor-equivocations`, 16 producers | `equivocation-flood`, 50 producers |
|---|---|---|
| 2 | 4.3, 3.1, 4.3 | |
| 4 | 4.2, 3.2, 4.3 | 6.4, 4.9 |
| 8 | | 3.4, 3.5 |
| 16 | 4.7, 6.1, 4.9 | 2.8, 3.9 |
| 1,000 | | 2.9, 2.9 |

I first chose 4 from the left column alone. But a flood gives each honest producer one variant from each Byzantine one, and with
a smaller quota honest producers stop citing each other. So the quota is a third of the producers, from 4 to 32.

## Invented parents

Each unknown hash had its own polls and retries. A block needs all of its parents, so searching for the second is useless while
the first cannot be found. A root now has 16 concurrent searches, and one after 2 s. One producer raised the messages from 213 to
354 per node and second with the first version of this window.

- A hash outside one root's window must stay open to other roots. Otherwise a Byzantine root hides an honest block's parent.
- The window's age is the root's. The hash's age could be set in advance by citing it early.
- Keeping all 191 hashes in the pool took 13.6 s to simulate ten nodes. Keeping one per overdue root takes 2.4 s.
- A three-minute split of 20 nodes recovers in the same time as before, also when all produce in every slot (six runs).

With 16 such producers of 50, messages still rise from about 200 to about 1,100 per node and second: each root's one search polls its region.

## Audit

| State | Can an adversary make it differ? | Outcome |
|---|---|---|
| Filter: certificates, finalized view | Yes, from the machine | Fixed. |
| Filter: substituted copy of a certificate | It chooses the signatures | Left. It can hide a double vote from one node, but no certificate. |
| Batcher: rounds, highest view, suspects | Yes | Harmless: a vote waits at most 250 ms, and only its sender can fill its entry. |
| Machine: tallies, nominations | Only a signer's own entry | Bounded by a failed view. |
| Machine: forwarding | A certificate that first came as an anchor response was not forwarded | Fixed. In a restart reply it still is not, which costs the fallback of 1.5Δ. |
| Machine: demotions | Yes; a nominated hash that does not exist costs 3Δ | Left. Protocol version 2 has no demotion. |
| Anchors, first blocks, exclusion | Yes, with retired keys | Fixed (ended-epochs.md). |
| Equivocation budget | Yes | Fixed. Imports are still counted in blocks, not bytes. |
| Backfill budget of a producer | Yes: older blocks cited by a colluder always came first | Citing peers take turns. An honest peer's branch can still get only its share of the rate. |
| Unresolved count of a peer | A Byzantine root can be charged for an honest dependency in one pass | Left. Roots rotate, and a refusal is not final. |
| Server: bulk bytes | Yes: one bucket for all peers | Fixed with a reserve per peer, as recent blocks had. |
| Server: look-ups per peer | Invented parents made honest peers spend theirs | Reduced by the window. |
| Broadcast: records, assemblies, untimely limit | Per producer; a retired key could fill them | Fixed. A refused block is fetched once it is cited. |
| Inbound signature allowance | Per sender, so nobody spends another's | Left. Above about 30 split views per second, which needs a LAN, it drops honest votes until they are resent. |
| Inbound response credit | A peer can save its own | Harmless: responses are verified. |
| Deferred frames | Per sender | An overflow or timeout costs a retransmission. |

## Result

p99 in seconds with a Byzantine third on `wan`. The simulator has 100 signers, 50 producers and 40 s of attack, one figure per
seed. The real nodes ran once each, at only 500 transfers/s for about a minute, on one 32-core machine with a load average of 30 to 60
from other work; their figure is the worst region's.

| Behavior | Simulator | 16 real nodes |
|---|---|---|
| `withhold-certificates` | 2.0, 2.5, 4.4 | 1.2 |
| `sponsor-equivocations` | 4.1, 4.0, 4.1 | 4.8 |
| `invent-parents` | 1.8, 1.8 | 1.6 |
| `mixed-all` | 3.4 (96 s, before the simulator had CPU costs) | 3.5 |

The lab's equivocations have one operation each. The byte limit has a unit test, but no latency measurement.
