# Readiness of a lagging node

**Status:** In force.

## Problem

`/readyz` inferred a lag from round trips, because no message told a node how its member's other node fared. A round trip does not show which side of a link is slow.
Three fixes stacked four conditions and two timers on it, and left two bugs: [a fast link between the two nodes hid the lag](../../bugs/haproxy-stays-on-lagging-primary.md), and
[a slow one made readiness flap](../../bugs/slow-own-link-flaps-readiness.md). HAProxy closed the waiting requests at each change.

## Decision

A member's nodes send each other the age of their checkpoint and whether they can pay, every 250 ms (optional message 145, about 5 bytes). A node lags if its age
exceeds the other's by 1.5 s, until it has stayed within 0.75 s for 20 s or the other is no alternative any more. The round-trip counts, the handover timer and `Transport.IsDelayed` are gone.

- The own current age is compared with the other's *peak* of 2.5 s. An idle network has a checkpoint every 2 s, so the age is a sawtooth, and a late report has another phase.
- The time since a report's arrival is added to it, so a node that is killed as finality pauses does not look better than the survivor.
- With reports over 1.5 s late in both directions, a stall makes each node defer to the other. The lower index then stays ready, after one more delay of a report. HAProxy uses its backups meanwhile.
- HAProxy sends new requests by `/readyz`'s status, but closes waiting ones only if the slot header is missing too. A lagging node keeps that header.

## Options that were rejected without being built

| Option | Why not |
|---|---|
| Exchange slots, as the Go client compares them | If all inbound links are delayed, the other's slot is as old as the own one. |
| A limit on the own age | Slow finality fails both nodes. |
| Measure the latency of payments | The node without traffic has no samples, and probes would cost ledger entries. |
| Never close waiting requests | At a frozen or cut-off node they would wait for the whole outage. |

## Measurements

Four signers and a secondary as processes, behind the packaged HAProxy. TCP proxies delayed the links, so datagrams were off. The machine was shared.

| The primary's inbound delay | Before | After, three runs |
|---|---|---|
| From other members, growing to 9 s: slowest transfer | 18.4 s (one run) | 4.4, 2.7, 4.7 s |
| The same on all links | Not repeated | 2.8, 4.4, 4.0 s |
| 0.5 to 3.1 s, and 2.5 s from the secondary, 10 transfers/s for 60 s: changes of `/readyz` | 6, 6, 6 | 1, 1, 1 |
| In those runs, failed requests for about 580 transfers | 121, 116, 128 | 0, 0, 0 |
| In those runs, the slowest transfer | 4.1, 3.9, 4.3 s | 3.5, 3.2, 3.0 s |

`member-failover` through HAProxy (7 nodes, `wan`, 500 transfers/s, seed 1): the slowest payment took 3.46, 3.53 and 3.19 s, and the slowest credit 3.59, 3.53 and 3.55 s, with no violation.
That meets the limit of 5 s and misses the goal of 2.5 s, as before. In the first run a kill cost 0.97 s, a pause 2.23 s and a cut-off 3.46 s, which waits for the node's own verdict.

With two of four signers paused for 40 s (one run), both nodes stayed ready until the stall timeout of 30 s, and HAProxy then used its backups. One status request got 502 at that change.

## A wrong guess

Without load, the varying delay never failed `/readyz` (three runs), so the old reproducer, which expects a 503, ended without a verdict. The guess was that the one-way delay had moved the
primary's clock. A trace showed only 0.3 s of that. When the primary's age peaked at 4.9 s, the idle secondary's recent peak was 4.0 s, which is within the threshold.

## Limits

- A delay of only the outbound links does not age checkpoints. The rule on resent batches that do not become final still covers that. It was not measured here.
- The rules for a [cut-off node](../../bugs/cut-off-site-stays-ready.md) stay: such a node gets no reports.
- A node of release 0.3.0 sends no reports, so its upgraded peer never lags behind it.
- A compromised node can report an age of zero. That fails the other's `/readyz`, but makes it refuse nothing.

## Tests

`TestLaggingPrimaryWithAFastOwnLinkFailsReadinessButPays`, `TestSlowOwnLinkDoesNotEndTheHoldAfterALag` and `TestLagMovesNewRequestsAndOnlyAFailureClosesWaitingOnes` each failed before the change.
`TestNodeLagsOnlyBehindAnotherNodeThatCanPay` runs two detectors through twelve scenarios, including those of the earlier bugs.
