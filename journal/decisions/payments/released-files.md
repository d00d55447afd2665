# Files and commands of earlier releases

**Status:** In force.

**Problem.** Releases 0.1.0 to 0.3.0 know no manifests. Their half-sent files must pay each row once, and their commands remain on operators' machines. A reproducer
showed the 0.1.0 command paying a later release's file again, since it derives IDs from the content. By their code, 0.2.0 and 0.3.0 would too: they retry under another
ID than the `retry_id`, and do not fold the reference.

## Stopping the commands

Released Go clients must keep working, and the commands send nothing that names them.

| Option | Result |
|---|---|
| Change the type of a field of `/v1/network` | Stops every released Go client too. |
| Compare every bulk transfer with recent rows | Refuses plain transfers that the released manual permits. |
| Refuse the segment label | Stops 0.2.0 and 0.3.0 from starting a file. Misses 0.1.0, and the retries of 0.2.0, which have no label. |
| A note under the first row's content ID | All three commands look that ID up, and refuse the file. Misses other spellings of the reference. |
| A note under every row's content ID | Doubles a file's entries, and still misses other spellings. |

The third and fourth are combined. A CSV file gets a second note under the empty reference, which 0.2.0 and 0.3.0 check under any spelling, and which is the default of 0.1.0.
A message does not, since that ID would confirm a guessed `EndToEndId`. Tests run the three released executables.

The notes miss 0.1.0 under another spelling, and all three commands once IDs are added. The node therefore also [checks requests of their form](../../bugs/rollback-pays-file-twice.md#in-protocol-version-4).

## Continuing their files

- A row follows both its `retry_id` chain and the old derived IDs. Before the first manifest, a run cancels each unused old retry ID, which could be pending at another node.
- An unfinished segment must match its label. Ignoring labels would be shorter, but a row could then move while it is in transit across the activation.
  A label omits most memos, so such a file cannot be extended until it is finished. That one refusal replaces the prerequisites of moved rows.
- Cancelling all unused IDs instead would need no label, but takes about 50 s for the largest file, by the rate in [manifests.md](manifests.md).
- A file of 0.1.0 is refused and finished with that command, as before. Under any other reference, fingerprints refuse its paid rows.
- On version 3, rows without an ID get a retryable refusal. Writing manifests as `token_revocation` entries was considered, but without fingerprints in execution,
  and beside commands that ignore them, that would be less safe than 0.3.0.
