# Secondary nodes and failover within a member

**Status:** In force. From protocol version 4 on they are [subscribers](../network/subscribers.md), and [readiness](../submission/readiness.md) compares their checkpoint ages.

## Problem

The network tolerates a third of its signers, but each member had one machine. On release 0.1.0, killing or freezing it for 60 s made
the slowest payment 68 s, and failover to another member delivered 12,500 credits without their memos, unmarked. In a partition,
`/readyz` stayed 200 for over 25 s. A standby restored from a backup equivocated when the first machine returned.

## Where a secondary lives

These were compared by reasoning; only the last was built.

| Option | Cost |
|---|---|
| A follower of the primary | It fails with the primary. |
| Several connections per member index | Every request, response and liveness signal needs a second address. |
| A node index type beside the member index | It touches every message handler of consensus, broadcast and catch-up. |
| **An element of `Members` that is never active** | Those packages see a plain member. Listings of members include it. |

Its name is `MEMBER/NUMBER`. No member name can contain a slash, so the entry needs no new field, is invalid in version 1, and
cannot take the name of a candidate. A removed entry is reused for the same number; otherwise four updates a day per member would
exhaust the 4,096 indexes. It has its member's region, because a region chosen without a vote would add a copy of every block.

One change to broadcast was needed. With two secondaries each, a Byzantine third would be 60% of a region's relay candidates, so
secondaries come last in that order. They do count as sources in catch-up, where a false source costs a timeout.

## Moving the primary role

Copying the consensus key needs fencing. Generating a new one during an incident needs two commands and a restart. Instead each
secondary registers a consensus key that has no power, and a promotion exchanges the address and both keys of two entries. Votes belong to
an epoch, so the two machines never sign in the same one, and neither needs the other's vote log. A node finds its index by its
identity key, and reopens its components when that index changes. A former primary that missed the promotion catches up under its old
index first. I expected peers to reject it, since they know it by the new one; catch-up turned out not to depend on that.

## Detecting a cut-off node

The age of the last checkpoint cannot tell a cut-off node from a stalled network, and would take all of a member's nodes out of a load
balancer at once. Transport heartbeats continue in a stall. So a node is cut off when, for 2.2 s, it has no checkpoint and hears
from fewer than a third of the other producers. In a measured partition it reported that after about 2.3 s. Neither side of a 40/60 split
counts as cut off. A shorter time would need more frequent heartbeats on every connection of an idle network.

The Go client does better, because it sees both nodes: it abandons one that for 700 ms lacks a checkpoint that the other has. I
rejected hedged requests, which double the load exactly when the network is slow.

## Measurements

`member-failover`, 7 members and one secondary on one shared machine; six faults per run, one run per row. No history had a violation.
The limit is 5 s, and the goal 2.5 s.

| Path | Network, transfers/s | Slowest payment | Slowest credit |
|---|---|---|---|
| Go client | `wan`, 400 | 2.04 | 2.11 |
| Go client | `wan`, 1,000 | 2.05 | 2.11 |
| HAProxy, checks every 250 ms, `observe layer4` | `wan`, 400 | 3.42 | 3.50 |
| HAProxy as packaged | `wan`, 400 | 3.38 | 3.31 |
| HAProxy as packaged, TLS to the nodes | Two loopback hosts, 400 | 2.86 | 3.22 |

HAProxy misses the goal, because it must wait for the node's own verdict. With it, the faults of the secondary hit no traffic.

Two guesses about HAProxy were wrong. `observe layer4 error-limit 1` was meant to notice a killed node at once, but also marked a healthy
primary down, so it was removed. And `inter`, not `timeout check`, bounded a check of a frozen node, so 250 ms would have dropped a node that was merely busy.
