# Operations that are admitted on version 3 and execute on version 4

**Status:** In force. Its first rule applies only to exchanges and counter legs. The cases that remain are [known issues](../../../README.md#known-issues).

## Problem

Such an operation had neither a credential nor a fingerprint, so execution had to guess. Reviews and the [model-based test](../lab/payment-model.md) found three results:

- A plain transfer got `FF01`, because it [might have been a file's row](../../bugs/row-pending-at-activation.md). So did a transfer of version 4 whose batch cited the activating block for the sake of an older one.
- A token's payments and counter legs survived its fence for up to `max_lifetime_ms`.
- A transfer whose UUIDv7 was dated over 25 hours ahead got no entry.

## Options

The last was built first. The others were rejected by reasoning.

| Option | Against it |
|---|---|
| Operations of version 4 state their version | Does nothing for a plain transfer that is pending at the activation. |
| Execution ignores batches of version 3, and the outbox admits their operations again | A client's batch has the same key as a node's, and released clients do not sign again. The outbox of version 3 also knows no token. |
| Every fence ends all operations of version 3 | Nodes fence their earlier revocations just after the activation. Every member that ever revoked a token would have its transfers in transit rejected. |
| **A node states the credential of a plain transfer on version 3 too** | Chosen. Such a transfer grows by 12 to 16 bytes during the upgrade and for one lifetime after it. |

## The first rule, and its regression

Version 3 ignores an extension where no rule reads it, so a transfer can hold its credential under the tag of an exchange's agreed memo. No released rule changes.
The outbox reads from the operation whether it may be a row, so its log lost the item type that stated the version.

What stated no credential and cited a block of version 3 was *unattributed*. It had one implied credential, which a revocation fenced, and it was compared with rows.
The wrong guess was that such a transfer is rare, because it must be in transit at the activation. A client's signer cites one block for up to an hour. With 65 nodes,
`mixed-faults-activation` had 1,435 valid transfers with `DS02`, of which [1,021 were sent after the fence](../../bugs/promise-check-was-loosened.md).

## The present rule

A client's batch and one that release 0.3.0 signed have the same bytes, and a Byzantine producer can hold the second for an hour. So no rule of execution can end the one and spare the other.
These options were compared by reasoning:

| For a revocation | Against it |
|---|---|
| Each node cancels its unattributed operations by ID | It does not know their token, so it cancels those of other tokens too. A node that is down cancels nothing. |
| Each node states on the ledger that it has none left, and the revocation waits for all | A node with an old disk states that wrongly. |
| **A fence ends only what states its credential, and the revocation gets 503 until the rest has expired** | Chosen. Once in a ledger's life, a confirmation takes up to an hour, and the 503 names the revocation of the payment key as the faster way. |

To keep that rest small, the credential is now separate from the statement that a transfer is no row. The tag holds a byte of flags and then the credential, in every kind but an exchange.
So the fence also ends a token's rows, returns and bulk requests of version 3, and their charges are refunded. The constant credentials for the root token and for unattributed operations are deleted.

| For a transfer that may be a row | Against it |
|---|---|
| Delay the rows of version 4 instead, like the revocation | No files for an hour. A rerun of a half-sent file would be refused just after the upgrade. |
| Delay them until each of the member's nodes has no row of version 3 | A node with an old disk would let a row pay twice. |
| Recognize a row by its ID or expiry | A row can state both. |
| **The debtor's node signs a client's batch again with a block of version 4** | Chosen. The request has a valid token that could send the same transfer as a plain one, so it is a new request. The operations keep their hashes. |

The node does not do so for a batch that another member forwards: a Byzantine producer could forward a withheld row. Nor does it across a cutoff, which the new reference would evade.

## Dated IDs

An operation whose expiry version 3 could have admitted is exempt from the limit on its ID's time. A rejection instead would have gained nothing: any entry before the ID's time is outside the
[argument for dated IDs](dated-ids.md), as those of version 3 already are. While such an operation can pay, another node answers its repeat with 503. It used to give a permanent 422.

## What remains

A transfer still gets `FF01` after a row of version 4 with its public fields, if it cites version 3 and is not marked. That is a client's transfer through another member's node or a node without its key,
or one that was pending at the activation, from a client, from release 0.3.0, or from a bulk request with `omit_memos=true`. A wrong guess in the other direction would pay a row twice.

A payment that release 0.3.0 accepted from a stolen token can pay until its expiry, while the revocation is unconfirmed.

## Exchanges and counter legs

The present rule first let a stolen token's counter legs and exchanges of version 3 pay too, and the thief chooses when a leg is used. So the first rule is back for those two alone:
without a credential and with an expiry that version 3 could admit, they have the implied credential that a revocation fences. The root token states a constant one after the activation.
The rule ignores the batch's reference, so neither the router nor the audit needs a case for it. The cost is that, after such a revocation, the member's client-signed exchanges and legs
get `DS02` unless they expire after that hour. That rejection moves no money, and transfers are not affected.

## The audit

A review of the replay's choice of references found two failures on honest ledgers. The earliest reference that an expiry allows can precede a cutoff, which turned an `FF01` into `DS02`.
It can also be too early for an ID that is dated after its expiry. `TestReplayReproducesCutoffsOutdatedUpdatesAndSettleBy` now has both.

The other tests are in `internal/server/api/version4_activation_test.go`.

## One rule for both cases

Before version 4's rules froze, we looked once more for a rule that deletes both remaining cases. All were compared by reasoning, and none was built.

| Rule | Against it |
|---|---|
| A batch that cites version 3 has no effect after the activation, or a minute later | It would delete the comparison of public fields and the 503. But a signer keeps its reference for up to an hour, and only its own node, with its key, can sign again. Each of its other transfers would fail, where today only one that resembles a row does. A node that was down must also cancel what 0.3.0 accepted, instead of signing it again. |
| The same, only after the member's first revocation | That was the first rule, with its 1,435 rejections. Signing again removes only those at the own node. |
| A UUIDv7 that is dated after the activation is no row | A CSV row can state one, from a clock that is ahead. That trades a harmless rejection for a double payment. |
| No activation within `max_lifetime_ms` of any node's upgrade | It ends the first case, since whatever 0.3.0 accepted has expired. Execution cannot know when a node without a role was upgraded, so it is advice and no rule. |

The two batches have the same bytes, so one of them must be misjudged. Both present errors are the cheaper ones: the revocation is not confirmed while a payment can follow it, and a rejection moves no money.

The responses were not all true, though. The `FF01` blamed a replaced memo key or an old checkpoint, also for a transfer without any check. The `DS02` of a client-signed exchange named a token that had requested it.
Both texts now name version 3. `internal/lab/knownissues/activation_test.go` reproduces both cases, and checks the 503, the `FF01` and the advised retry.
