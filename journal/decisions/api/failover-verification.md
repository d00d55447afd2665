# Verifying another member's node

**Status:** In force.

## Problem

With failover nodes, the Go client returned whatever they sent: `final` for another ID, or a credit that never happened. The
manual told callers to verify receipts themselves, but a caller could not even see which node had responded.

## Decision

The client reduces each response of a failover node to what that node proves, in the one retry loop that all calls share. A call
without a verifier does not fail over, so a call that is added later is safe by default.

| Statement | Proof | Without one |
|---|---|---|
| `final`, `rejected` | A receipt for that ID. For a batch, its operation must equal the signed bytes, except for the expiry. | Next node |
| `expired`, `tentative` | None | `pending` |
| A permanent refusal | None: a node can refuse a batch and still have it paid. | Next node; never a `Problem` |
| A balance | None: receipts do not cover state. | Own node only |

The result is built from the receipt, not compared with it, so no field can escape the check. That loses `time`, which is not
in a Merkle leaf.

**Omitted events.** A receipt per event was the obvious fix, and is not enough: a node can skip a credit, or send a heartbeat with
a later cursor, and the bank never sees that credit, even at its own node. Not advancing the cursor would instead deliver events
twice. So the client proves the gap. The left siblings of an inclusion path are the compact Merkle range of all earlier entries.
The client reads the binary entries between two events, requires that none involves the member, appends them to the first event's
range, and compares the result with the second's. This uses only routes of release 0.1.0. It costs the download of the ledger for
the duration of the failover. A node can still withhold everything, which delays events until the own node is back.

**The root of trust.** The own node is down exactly when the genesis is needed, so the client fetches it, and once a minute the
epochs, after a response of the own node. Requiring `Config.Genesis` would have broken existing programs. A process that starts
during the outage with stored batches needs neither: its own signature covers the genesis hash, so it authenticates a genesis
from any node. Such a process knows no epochs, so a quorum of retired keys could deceive it.

Verification takes one receipt per operation. A test that fails 300 transfers with 2 KB memos over, with four signers, takes 0.9 s
in all; it was not measured with 100 signers. `Config.TrustsFailoverNodes` keeps the unverified path for nodes of one operator.

## Event cursors

A cursor was a bare position, so one from another ledger silently skipped entries whenever this ledger was longer. Comparing it
with the ledger size cannot find that, so IDs now end in four bytes of the genesis hash. The suffix comes last, so that programs
which cut the position off at the first hyphen keep working. A cursor beyond the ledger gets 2 s, because it may come from a node
that is slightly ahead, and `EventSource` never reconnects after a refusal.

The npm `eventsource` client records an ID only from a message with data. Data on every heartbeat would have reached existing
consumers as operations. Only `latest` needs it, so only that stream starts with a `start` event. It is written as `data:{`, which
the standard permits and the Go client of 0.1.0 skips. Checked with that npm client behind nginx 1.22 with default settings:
a credit that became final while nginx was stopped arrived after the reconnection.
