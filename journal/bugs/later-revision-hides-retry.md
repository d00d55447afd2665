# Bug: later-revision-hides-retry

**Found by** an independent tester (a model), testing payment files. **Promises:** G4, G6, G7. Money moved.

**Symptom.** The primary stored the retry of a rejected row and crashed. At the secondary, one run appended a row, and the next moved the retried row to the end. It was paid at both ordinals.

**Cause.** A file was compared only with the last [revision](deleted-rejected-row-pays-twice.md). That of the append had no retries and was finished.

**Fix.** `planRevision` compares it with every revision whose attempts may be in transit.

**Rejected.** A revision that inherits the flag for retries would extend the refusal beyond the retry's lifetime.

**Cost.** After a correction with `--assume-unchanged`, a further run that sends a row needs the flag again while the earlier revision is unfinished, for at most `max_lifetime_ms`.

**Test.** `TestLaterRevisionDoesNotHideARetryInTransit`. The reproducer's last run is refused, and the row is paid once.
