# The chain of an ID's attempts

**Status:** Replaced by [one outcome per ID](one-outcome-per-id.md). Stored chains still resolve by these rules.

## Problem

In protocol version 1 an [expiry marker](expiry-markers.md) informs nodes but cancels nothing. With two nodes of one member,
a request and its repeat get different default expiries. The first node reports `expired`, the bank refunds, and the second
node's attempt pays. The [life-cycle model](id-life-cycle.md) had to exempt the same case after a lost disk.

Three more faults were in the same duplicate check. Ten seconds without funds consumed 16,000 UETRs at the largest member. A jump
of ledger time emptied the window. Beyond the window, another member's pruned node accepted a paid ID.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Which attempts does a marker cancel? | Those with a default expiry, by a flag | Needs no position. But an attempt with a long explicit expiry pays after its repeat without one has expired elsewhere. |
| | All that do not name it | Chosen. A marker names its predecessor too, so two nodes cannot both add one, and a late marker cannot cancel the next attempt. |
| How does the ledger know that an entry lacked funds? | An outcome in the ID index | Changes the index, the commit log and snapshots. |
| | A Merkle proof in the retry | No state, but about 1 KB per retry, and a client that signs must fetch it. |
| | One bit per entry, in one record per chain block with such a rejection | Chosen. The filters already take 14 bits per ID. Rejections of version 1 have no bit. |
| What does a node without the attempt report? | 404 or 422 | A failover gets no terminal status, and its stream misses the event. |
| | `expired` without content | Every reader needs a case for an operation without fields. |
| | The copy that the marker holds | Chosen. An expiry stores as many bytes as the payment would have, and is as public as a rejection. |
| A canceled attempt with a later explicit expiry | Sign it again, naming the marker | That is the original fault. |
| | Report `expired` | A node that lags accepts attempt 2 without naming the marker. It would report `expired` while the same request pays at another node. |
| | A retryable error | Chosen. The repeat is a new attempt at every node. |
| The window after a jump | Let its start advance at a bounded speed | After a jump of years it never catches up, and the index grows without bound. |
| | Do not count gaps between entries beyond a 24th of the window | Chosen. At most 25 gaps are stored, and the audit derives them from the log. |
| A pruned node of another member | Ask the debtor's node | It is down during a failover. |
| | Refuse unless the client states `not_sent_before` | Chosen. Only the client knows the age of an ID. |

The marker's key needs a second read of the ID index. The ledger stores each member's last marker slot, so only members with an
expiry in the window pay for it, and all members for one window after the activation. That cost was not measured.

## Looking up a retry at another node

A new attempt is known only to its node until it is on the ledger. Behind a load balancer, a client could send a retry, poll, get the previous
`rejected`, even with `wait=final`, and refund a payment that then executed. Only the Go client was protected, and only within one process and after a response.

| Option | Verdict |
|---|---|
| Ask the member's other nodes at each look-up | Any member's node may hold a client-signed retry, and the one that matters is the one that is down. |
| Acknowledge a retry only once it is final | Another node can still be 12 s behind, and a request that timed out has no acknowledgment. |
| Never call a retriable outcome terminal | No bank could refund. |
| **The look-up names the attempt** | Chosen. With `retry_of`, a node that lacks the attempt waits or responds with 404, exactly as for a first attempt. |

A look-up without it still shows the latest attempt that the node knows, and says which. That is inherent, and also holds with one node: a retry may
follow any response, so only its sender knows whether an outcome is the last.

## Nodes without a payment key

Such a node first wrote no marker. It reported `expired`, and the same transfer then paid if its client had signed it again, as one
does after a timeout. Other members' nodes could never confirm its expiries either.

| Who signs the marker | Verdict |
|---|---|
| The client, in advance | Doubles every client's signatures, and changes the documented batch format. |
| The client, on request | The transfer is not terminal without a further request. |
| Any member that shows the expired batch | The ledger would verify and store a whole batch per marker. |
| The node's identity key | Chosen. Its thief can cancel attempts, use up IDs and spend the member's quota until the key is replaced, but moves no money. |

## The model test

It now uses the real executor, three nodes of one member of which one lags, and an account that runs empty. A third of its runs
activate version 2 midway. One of its new assertions was wrong: it forbade `pending` behind any marker, and 2 of 90 seeds showed a
restored node with a second attempt behind a marker of version 1, which cancels nothing there.
The exemption now covers only attempts that were requested before the activation.
The model also let a syncing node report any rejection, as in version 1, where one is permanent. Without that exemption, 1 of 20 seeds
showed `rejected` for an ID whose retry was paid. Such a report now needs what `expired` needs: a current checkpoint and no history gap.
With a ledger that ignores markers, all four quick seeds on version 2 fail.

`check-promises` now retries a rejection at two nodes at once, node-signed and client-signed. Its first run found 15 false
conflicts: a third member's node cannot compare two encryptions of one memo, and responded with 409. That is now a 503.
