# The byte quota

**Status:** In force. Its refill now follows [the governed capacity](../consensus/governed-capacity.md).

## Problem

Execution cannot remove stored bytes, so only producers can bound what one member makes everyone store. A bucket per producer
and sending member does that without agreement. The open question was what the member's own node does when the buckets run out.
It was decided by calculation and unit tests.

## Options

| Option | Why not |
|---|---|
| Drop silently | The router takes it for censorship: it doubles the copies and avoids honest producers for minutes. |
| Refuse explicitly, and nothing else | The node keeps accepting. With 50 producers, a bucket refills at 40 KiB/s, so a 2 MiB message waits 50 s for each, and a key revocation waits behind it. |
| The node mirrors the buckets | A restart resets the mirror, and a secondary node has its own. Counting from blocks charges the signer, so replays would drain it. |
| Exempt governance batches | Their bytes would be unbounded. |
| **A notice while 8 MiB remain** | Chosen. |

One message serves as notice and as refusal, and says when the bucket recovers. The router prefers other producers until then.
When more than half have sent one, the node responds with 429, and the reserves carry what it has accepted. Half is above what
a Byzantine third can claim, and below what remains when a third is silent.

On four real nodes, `bench --scenario greedy --quota-weight 1 --rate 400` refused 26,500 operations at the API, for this and the other limits, and only one batch at a
producer. The other members had no refusal, and a p99 of at most 1.4 s.

Buckets are in memory, so a producer's restart grants each member 64 MiB. A rejection in a block that is merged more than 12 s
late is charged only once.

## Decisions

A creditor must decide every reservation, so debtors could use up its bucket and block its own payments. A producer now refunds an applied decision, up to
512 bytes. Exempting decisions when they arrive would let anyone send invalid ones for free. Charging the debtor would let a creditor drain that bucket
with a batch per decision. The refund is bounded by the debtor's quotas, like the timeout that the decision replaces.
