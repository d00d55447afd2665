# Operations that are admitted on version 3 and execute on version 4

## Problem

Such an operation had neither a credential nor a fingerprint, so execution had to guess. Reviews and the [model-based test](payment-model.md) found three results:

- A plain transfer got `FF01`, because it [might have been a file's row](bug-row-pending-at-activation.md). So did a transfer of version 4 whose batch cited the activating block for the sake of an older one.
- A token's payments and counter legs survived its fence for up to `max_lifetime_ms`.
- A transfer whose UUIDv7 was dated over 25 hours ahead got no entry.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Against it |
|---|---|
| Operations of version 4 state their version | Does nothing for a plain transfer that is pending at the activation. |
| Execution ignores batches of version 3, and the outbox admits their operations again | A client's batch has the same key as a node's, and released clients do not sign again. The outbox of version 3 also knows no token. |
| Every fence ends all operations of version 3 | Nodes fence their earlier revocations just after the activation. Every member that ever revoked a token would have its transfers in transit rejected. |
| **A node states the credential of a plain transfer on version 3 too** | Chosen. Such a transfer grows by 12 to 16 bytes during the upgrade and for one lifetime after it. |

## Rule

Version 3 ignores an extension where no rule reads it, so a transfer can hold its credential under the tag of an exchange's agreed memo. No released rule changes.
The root token has a constant credential until one lifetime after the activation.

What states no credential and cites a block of version 3 is *unattributed*. It has one implied credential, which a revocation fences if the token could submit on version 3.
Only unattributed transfers are compared with rows. The outbox reads this property from the operation, so its log lost the item type that stated the version.

An operation whose expiry version 3 could have admitted is exempt from the limit on its ID's time. A rejection instead would have gained nothing: any entry before the ID's time is outside the
[argument for dated IDs](dated-ids.md), as those of version 3 already are. While such an operation can pay, another node answers its repeat with 503. It used to give a permanent 422.

## What remains

A client's batch and a row that release 0.3.0 signed have the same form, and so do a bulk request with `omit_memos=true` and that of a released file command. All are unattributed, since a wrong guess
would pay a row twice. Such a transfer gets `FF01` if it is delayed until a row of version 4 with its public fields has paid. It gets `DS02` if it is delayed past a revocation.

A counter leg cites no block. After such a revocation, one without a credential must expire later than one lifetime after the activation.

## The audit

A review of the replay's choice of references found two failures on honest ledgers. The earliest reference that an expiry allows can precede a cutoff, which turned an `FF01` into `DS02`.
It can also be too early for an ID that is dated after its expiry. `TestReplayReproducesCutoffsOutdatedUpdatesAndSettleBy` now has both.

The other tests are in `internal/server/api/version4_activation_test.go`.
