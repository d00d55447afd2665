# A successor for a ledger without a quorum

**Status:** In force. [The procedure](../../../docs/governance.md#founding-a-successor) is tested on real processes.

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
We have measured none of this at that size. Policies must be set again.

## An independent test

An operator followed the manual with the Debian package: 8 members, a secondary, a removed member, two issuers, a changed committee, and 3 of 7 signers killed under load.
On the successor, all 1,940 final transfers got 410 through the coalescing Go client, and the 260 without an outcome paid once, also at a reinstated member.
A successor's successor and the successor of a 0.3.0 ledger refused their old IDs and files too. These were wrong:

| Finding | Correction |
|---|---|
| A repeated return got a retryable 404 for its original, a pacs.004 a bare `NOOR`, and a search for a paid UETR an empty page. | The first and the last get 410. The other responses name the preceding ledger. |
| One old ID that was dated ahead made other nodes refuse the member's governance actions, such as the revocation of a stolen key. | Those are exempt. |
| The manual exported before it stopped the signers, and a signer without a key file could not start to export again. | Signers restart with an unregistered key, and then export. |
| Destroying keys does not recall votes, so a returning signer can complete one more certificate. We reasoned this, and did not reproduce it. | Later entries are void by agreement, and the old nodes are isolated. |
| Nothing told a creditor to read its last events, which the successor lacks. | A step. |
| The command of 0.1.0 paid files of 0.2.0 and 0.3.0 again, since only the comparison of equal payments stops it. | Open. Refusing its form of request would also refuse other clients' bulk requests with UETRs. |

## Equal payments

The independent test paid an old file again under a new reference, and with the command of 0.1.0. The first fix treated the old ledger like a missing memo key: for 5 or 14 days, every
checked transfer needed the statement that equal payments are allowed. That was too strict, since the flag turns off every check, and too weak. On one ledger, two rules have no age limit:
an equal `MsgId`, and a row without an ID whose latest equal payment precedes version 4. Both ended with those days. Manifests and references were safe, because their IDs are old IDs.

| Option | Against it |
|---|---|
| Refuse a message whose `CreDtTm` precedes the successor | A resent message often has a new one. |
| The closing records each transfer's creditor, amount and currency | It needs no member's help. But without an age limit, nearly every large file would need the flag for ever. |
| The closing carries the fingerprints, and the node keeps the old memo keys | A fingerprint lacks the `MsgId`, and a payment of version 3 has none. |
| The audit decrypts the export | An export has only the descriptors of detached memos. |
| Each member lists its transfers at its old node | Built first, and failed on real processes: the procedure restarts the signers in a stall, and such a node serves no listing. The manual had promised that it does. |
| **The export names the member's transfers, and its old node looks them up** | Chosen. It fails unless the node describes every paid one, so it needs no check of gaps or of the node's ledger size. |

`audit export-payments` writes digests of the contents, with and without the `MsgId`, in the format of the ID files. The node's search for equal payments continues in that file.
An old transfer counts like one before version 4: it has no origin, so it also refuses a row that states a new ID, and its time is the successor's start. A transfer with an unreadable memo equals every content.
Only a row that is equal needs the flag now. Genesis cannot bind the file, because only its member can compute it. Its name holds the member, the closing's log root and its own hash.

Without the file, a node responds with 503 to each row that an old payment could refuse at any age, as it does while its history has a gap. So a member that has lost its old history needs the flag for good.
One case is weaker than on the old ledger: the content of a *cancelled* row is not recorded, only that of its retry. The same holds for a rejected row if the old node runs release 0.3.0.

The tests are in `internal/server/duplicatecheck/predecessors_test.go`. With the earlier rule, an old `MsgId` passed after 14 days.

### Recurring files

On real processes, the successor of a new ledger refused old messages with and without their UETRs, over HTTP and as files. But it also refused a recurring CSV file with 410, under any reference, memo and flag.
Each file leaves a note under the [content ID](../payments/released-files.md) of its first row, which covers only the creditor, account, amount and currency. The command looks those IDs up for 128 rows, and a successor cannot say that an old ID was only a note.
The test had changed the creditor, and so missed it. On a successor, the command now looks up only the content IDs that include the reference. The check of equal payments covers what release 0.1.0 sent without one.
