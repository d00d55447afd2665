# Release 0.1.0 pays a later release's file again

Found by an independent tester (a model), testing earlier leads. The reproducer is `rollback-pays-file-twice`.

**Symptom.** In protocol version 1, a file without IDs that a later release paid is paid again by the command of 0.1.0.

**Cause.** That command looks only under IDs that it derives from the content.

**Open.** Its code stops for a whole file only if a row's content ID has an entry with other content that is neither rejected nor expired. These were compared by reading that code; none was built.

| Option | Why not |
|---|---|
| A transfer to the same account under that ID | A false debit and credit in every statement and event stream, within the token's limits. |
| An account opened under that ID | A permanent account per file or message. |
| An expiry marker under that ID | An upgraded node reports it as expired, and 0.1.0 then pays the other rows. |
| The first row under its content ID | 0.1.0 advises `--resume`, which pays the others again, and 0.2.0 advises to use 0.1.0. |
| Every row under its content ID | Brings back the faults of the [first design](payment-file-ids.md). |
| Refusing new files without IDs until version 2 | Complete for new files, but stops every such job on a ledger of version 1. |

None helps a file that 0.2.0 has already paid. The manual names the limit.

**Expected failure.** `TestKnownIssuesStillShow` runs the script `rollback-pays-file-twice.py` of `internal/lab/knownissues`.
