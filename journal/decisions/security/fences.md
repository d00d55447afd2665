# Ending what a stolen token or key has already requested

**Status:** In force.

## Problem

A revocation stopped new requests only. Testers (models) who followed the runbook for a compromise found four ways to lose money or a node afterwards:

| Sequence | Result |
|---|---|
| [A stolen token submits 4,000 rows](../../bugs/rotation-pays-stolen-transfers.md). The member revokes its payment key, and sets another. | The node signed the rows again, and they emptied the account. A reinstatement paid 2 of 2 held transfers. |
| [A token obtains a counter leg](../../bugs/revoked-token-offer-pays.md), and is revoked. | 13 s later, 900,000.00 EUR left for 0.01 USD. |
| [A key rotation is pending at a crashed primary](../../bugs/stranded-update-changes-promoted-node.md), and the secondary is promoted. | The rotation replaced the promoted node's keys. |
| 700.00 is reserved, and the debtor is suspended. | The acceptance paid, and the return failed with `CNOR`. |

In each, a signed operation is somewhere that the revoking node cannot reach. Only execution sees them all.

## Tokens

| Option | Why not |
|---|---|
| Wait for `max_lifetime_ms`, as release 0.3.0 advised | The member cannot pay for an hour. |
| Each node cancels the token's pending operations | A node that is down cancels nothing, a counter leg has another member's ID, and 250,000 pending rows need as many entries. |
| Register every token on the ledger | A token's creation would need finality and the payment key. |
| **Operations carry a credential, and one fence ends it** | Chosen. |

A credential adds 12 to 16 bytes to an operation, and 2 or 6 more under a [daily limit](token-limits.md). The root token's operations carry none. The check takes
0.43 µs for a member with the maximum of 10,000 fences (`BenchmarkCredentialCheck`, three runs, shared AMD EPYC at a load of 41 on 32 cores). The estimate was 0.2 µs.

On a devnet of four nodes, a token submitted 20,000 transfers with memos of 1.4 KB, and was revoked at once. In that one run, the revocation took 0.4 s. 640 transfers paid before the fence,
and the other 19,360 were rejected within 1.4 s.

Two parts of the first design were changed:

- **A fence states its bound.** It was to end every credential that was created before the fence's position. But a fence can execute an hour late, from a node that was down,
  and would then end a new token of the same name. With a stated bound, a fence is idempotent, and any node may send it again.
  A member with several nodes pays for that with a second fence, whose bound is the position of the first: it covers a token that only another node knows.
- **Fences do not expire.** Keeping them for `max_lifetime_ms` sounded smaller, but the entry quota would let one member write 9 million in that time.
  A limit of 10,000 names for each member is a real bound, and needs no clock. A node with a restored tokens directory and no history also finds the revocation in its snapshot.

An operation or counter leg of version 3 has no credential, and on real processes both paid after a revocation that had returned 200. Ending all of them at any fence would also reject
the payments of the member's other tokens. So the revocation responds with 503 until their last possible expiry. [Ending them was tried](../payments/operations-across-the-activation.md), and stopped the signing clients.

## Keys and suspensions

The state has each member's last *cutoff*: a suspension, or a revocation or voted replacement of the payment key. A routine rotation is none.

| Option | Why not |
|---|---|
| Nodes send cancellations, and nothing else | The compromised node is off. After the reinstatement, the thief resends a signed batch. |
| Each operation states the cutoff that its node knew | Released signing clients state none, and could never pay again after a revocation. |
| **Execution rejects a batch that cites a block before the cutoff, and nodes cancel what they admitted before it** | Chosen. No encoding changes. |

The cited block also settles the race inside a node. The router takes a new key from the epoch, which can be ahead of its own commits, so it may sign an old attempt with that key.
Such a batch still cites an old block. The router discards its operations in the step that moves its reference past the cutoff.
The outbox log gains a field only after a member's first cutoff, so a log of protocol version 3 is unchanged.

A counter leg cites no block. After a suspension, execution therefore rejects each leg that expires within `max_lifetime_ms` of it, and the node refuses to sign one.
A later expiry is always possible, so the member need not wait.

A suspended debtor's reservation is not released at once. The only entry that the ledger generates is the timeout, whose receipt says that the creditor did not decide.
It can be refused, and never accepted, also after the reinstatement: otherwise a timeout of 12 hours would carry a thief's transfer across the suspension.

## Updates

The design gave each member a counter, `revision`, which an `update` had to state. It was not built, because the cited block is that number already: the command reads both from one response,
and no node signs an action again. Execution rejects an update that cites a block before the member's last change. A new field would have made every released command fail from a member's second update on.

Under either rule, an offline key can no longer sign a promotion and the removal of the former primary from one state. Those two had no defined order before.

## Protocol version 5: every token that an operation depends on

Version 4 left the node to find what else a thief had caused: descendants, approvals and reserved transfers. That needs records, and testers (models) found six ways to lose one.
Each fix added a case to the revocation's 503. In version 5 an operation states its token, its approver and the ancestors of both, and a reservation keeps that list. One fence of a name then ends them all, and the node needs no record.

| Option | Why not |
|---|---|
| A new extension tag for the further credentials | Released clients decode operations in receipts and proofs, and refuse an unknown tag. Execution decodes embedded operations too, so a build that knew the tag could differ from 0.4.0 on version 4. |
| One fence for all descendants and approvals of a member, when a record may be lost | It ends unrelated payments, and a node that has lost nothing cannot know that another has. |
| Let an identity key sign fences | Not needed for safety: a node without a payment key waits for another's fence, or fails. |
| **A value of more than 31 bytes is a list** | Chosen. Version 4 rejects it in execution, so no block changes its validity. |

The approver is read before the operation is built or the leg is signed. An approval that arrives in between authorizes only the repeat (`SelectApprover`).

**Cost.** 16 bytes for each credential of a list, which a token of the root token without an approver does not have. A token can have 8 ancestors. A signing client of release 0.4.0 refuses a counter leg with a list.
The node's checks remain for version 4, for the hour after the activation, and for client-signed payments, which state no credential.
