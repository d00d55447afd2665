# Release 0.1.0 pays a later release's file again

Found by an independent tester (a model), testing earlier leads.

**Symptom.** In protocol version 1, a file without IDs that a later release paid is paid again by the command of 0.1.0.

**Cause.** That command looks only under IDs that it derives from the content.

**Options.** Its code stops for a whole file only if a row's content ID has an entry with other content that is neither rejected nor expired. These were compared by reading that code.

| Option | Why not |
|---|---|
| A transfer to the same account under that ID | A false debit and credit in every statement and event stream, within the token's limits. |
| An expiry marker under that ID | An upgraded node reports it as expired, and 0.1.0 then pays the other rows. |
| The first row under its content ID | 0.1.0 advises `--resume`, which pays the others again, and 0.2.0 advises to use 0.1.0. |
| Every row under its content ID | Brings back the faults of the [first design](../decisions/payments/payment-file-ids.md). |
| Refusing new files without IDs until version 2 | Complete for new files, but stops every such job on a ledger of version 1. |

**Fix of 0.3.0.** Partial. While the node or a peer runs 0.1.0, a run that sends a payment without an ID first opens an empty account under the content ID of the last such payment.
The command of 0.1.0 then sends nothing, at a node of any release.

Opening the account on every ledger of version 1 was built too. It leaves permanent accounts for as long as the activation is postponed, and the reproducer
`shortened-file-pays-twice-in-version-1` then failed on an entry without an amount, as other readers of the ledger may.

Opening it only on a node that was migrated from disk format 1 was considered next. It needs a new stored flag, which a wiped node and one that 0.2.0 migrated would lack, and still
gives a gateway one permanent account per message until the activation.

**What it left.** A file is unprotected if it was paid after the last upgrade and before the activation, or by 0.2.0. The refusal of 0.1.0 also advises to delete the row, after which it
pays the others; only an account per row would stop that.

**Cost.** One permanent account per file during the upgrade. Its public ID confirms a guess of the last transaction's references, as the IDs of 0.1.0 did. The command of
0.2.0 takes it for a payment of 0.1.0, and refuses to continue a file of at most 128 payments without an ID.

## In protocol version 4

[Notes](../decisions/payments/released-files.md) replaced that account. On real processes, 0.1.0 still paid a CSV file and a pacs.008 again under another case of the reference, and all three
released commands did once IDs were added: 15 of 15 rows. The commands send nothing that names them, and released Go clients must keep working.

| Option | Result |
|---|---|
| Recognize a derived ID | Impossible, since it hashes the unknown reference. |
| Remember the IDs that a client looked up before it sent them | Rejected by reasoning: a restart or failover in between pays twice. |
| Refuse every request of their form | Breaks released Go clients that use the same options, and no file of 0.1.0 could be finished. |
| Give requests of that form a duplicate check, with one origin for all | Chosen: 0 of the 15 rows pay twice. |

The form is `POST /v1/transfers/bulk?omit_memos=true` with UUIDv4 IDs, Go's default `User-Agent` and no compression. The Go client now names itself. Such rows get fingerprints, so
execution settles races, and the new command refuses a file that 0.1.0 pays after the activation. Payments without a fingerprint do not refuse them, since those can be equal rows of a half-sent file.

My first version refused single items, and the test still paid twice: each command repeats its refused items with `wait=final`, which is the form of any client. The whole request now fails.

A memo of 0.1.0 omits an account that has only a proxy. Dropping proxies from the fingerprint would refuse ordinary payments to different customers, so such a transaction has a second key in the history.

Such rows first had the origin of stated IDs and the usual windows, to refuse the fewest transfers. By the code, 0.1.0 then still paid a file whose IDs were removed, and any file under another spelling after five days.
They now have their own origin, and a row without an ID refuses them at any age.

**Tests.** `TestNoReleasedCommandPaysAFileOfThisReleaseAgain`, `TestFileThatTheFirstReleasePaysInVersion4IsNotPaidAgain` and `TestOnlyTheRequestOfAReleasedFileCommandGetsAnUnrequestedDuplicateCheck`.

## Behind a proxy

That form failed open. With a rewritten `User-Agent`, all three commands paid a row again. Under a body limit only 0.3.0 did, which sends the parts of a split request with `wait=reserved`.
My first reproducer kept the file's reference, and 0.3.0 then paid nothing twice.

| Option | Result |
|---|---|
| Current clients send a parameter or a field | Not built: a node of 0.3.0 refuses an unknown parameter during a rolling upgrade. |
| Check every bulk request with `omit_memos=true`, unless a header exempts it | Chosen: 0 of 6 cases pay twice, against 4 (`TestReleasedCommandBehindAProxyPaysNoFileAgain`). A lost header only adds a check. Other clients with that form must send the header. |
