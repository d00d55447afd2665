# Returns after the eviction of their total

**Status:** In force. From protocol version 5 on, a stated total needs [an attestation](../../bugs/evicted-total-permits-excess-return.md).

## Problem

The keyed state holds the returned totals of 8 million transfers. Beyond that a member lost its oldest, and every return of that transfer or an earlier one got `TM01`
forever. A test with a limit of 1 showed it (the known issue `return-refused-for-good`). A look-up then also lost its `returned_amount`, which nobody had listed.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| No limit | About 70 bytes of every node's memory per returned transfer, forever. |
| Totals on disk | Disk reads in execution, and a second kind of snapshot content that still grows without bound. |
| A proof of the last return | It cannot show that no later return exists. |
| The return states the total | The ledger cannot verify it. But the signer is the member that pays, and it could as well send a transfer. |

## Decision

Every return of a node states the total, for about 4 bytes, because the eviction can happen while it is in transit. Execution reads it only if it has no total of its own.

Two nodes of one member could each state the same total and together return too much. So every return writes the [fingerprint](../payments/fingerprints.md) of its original, and a stated total is valid only
if no return of that original followed its checkpoint. The loser gets `FF01`, and its retry has the new total. The design gave such a return an origin of its own instead. That would have made it look
like a pacs.004 without a `RtrId` to later checks, and `allow_equal_payments` would have skipped the protection.

A signing client gets the total with the proof of the original. Both parties' nodes sum `returned_amount` from their history.

The tests are `TestReturnIsAppliedBeyondTheLimitOfReturnedTotals` and `TestNodeAndSignerReturnExactlyTheRestOfAnEvictedTotal`.
