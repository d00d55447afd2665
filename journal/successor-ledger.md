# A successor for a ledger without a quorum

**Status: built.** [The procedure](../docs/successor.md) is tested on real processes.

## Problem

With 7 signers and 10 members, the loss of a third signer made every vote get 503 for good. The audit printed supplies but no balances, so the members had no way on.
A new genesis with the old balances is easy. The hard part is that a client's repeat of a paid ID, which is safe on one ledger, would pay again on the new one.

## Options

| Option | Verdict |
|---|---|
| The operators override the committee, and the same ledger continues | It would keep history, policies and fingerprints. But receipts, snapshots and catch-up would all have to accept an epoch without a certificate. Not built. |
| A note on the successor consumes each old ID | It needs no new check, but costs an entry per old entry. A repeat would get a conflict, which invites a new ID. |
| The old ledger counts as missing history, so only dated IDs are admitted | It needs no file, but would refuse every UETR and payment file forever. |
| Each node holds its own member's old IDs, and genesis binds their hashes | **Chosen.** Execution does not change. |

Only the member's own key can pay with its ID, and old signatures cover the old genesis hash. So a check at the member's node suffices. Other nodes refuse its
client-signed batches, unless the IDs are dated after its latest old one, which genesis states.

**Payment files nearly escaped.** Their row IDs derive from the genesis hash, so a rerun on the successor had new IDs. They now derive from the first ledger's hash.

Rejected IDs are refused too, because their retry may have paid. Open reservations return to the debtor, since no decision is final.

## Limits

An undated ID costs a binary search in the file, about 30 reads with a billion old entries. A start hashes the whole file, and the audit sorts it in memory.
We have measured none of this at that size. Equal payments under new IDs are not compared across the two ledgers, and policies must be set again.
