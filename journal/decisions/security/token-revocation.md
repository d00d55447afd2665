# Revoking a token at every node of a member

**Status:** In force. [Fences](fences.md) now also end the token's pending payments.

## Problem

A member's nodes exchanged revocations directly. A node that could not reach the others, or that was down until the revoking node had failed,
kept paying for a revoked token without a time limit. The revocation had still returned 200.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Named tokens pay only while the node hears from all others | A node cannot tell a partition from a failure, so no failover would work. |
| The response lists the nodes that have not confirmed | It is true, but the operator may be unable to reach them too. |
| Other members relay revocations | A second replication protocol, and silence proves nothing. |
| **A ledger entry** | Chosen. A node that can pay follows the ledger, and a current checkpoint proves that there is no revocation. |

## Details

- The entry has only an ID, which derives from the token's hash. It needs no state, since the ID index and the member's history already keep it.
- Any entry with that ID revokes. The token's holder can compute the ID, and gains nothing by using it first.
- The identity key may sign it, because the payment key is often revoked in the same incident. Load limits do not refuse it, since the thief may cause the load.
- A member with one node writes none, and its requests do no extra work. Otherwise a token costs one ID look-up per commit in which it is used.
- Creating a token and approving a payment also need a current ledger. Both merge into the other nodes later, so a revoked token could have left a successor.
- The check is repeated after the request's body, during which the node may have caught up.

## What remains

A node learns of an entry after a delay. One that is cut off notices that within about 2 s, and no checkpoint counts as current for more than 12 s. A transfer that it
has acknowledged by then was paid, until protocol version 4 added [fences](fences.md). Reads stay available on a cut-off node, also to the revoked token.
