# A moved row was paid twice while its retry was unknown to the node

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `changed-retry-pays-row-twice`.

**Symptom.** A row was inserted above one whose retry another node had paid. The moved row was paid again.

**Cause.** Labels and stages guarded only first attempts, and a stale 404 counted as an unused ID.

**Fix.** Besides [planning from a current checkpoint](stale-node-reports-paid-row-rejected.md), the first retry of each segment carries the segment's present label and ends a stage. While an older unpaid row may have a retry in transit, that label fixes the content, for at most `max_lifetime_ms`. Sending changed retries one by one would need no label, but takes a finality per row. Without labels, the first and the last retry end a stage.

**Cost.** One more wait for finality per retried segment, also with `--no-wait`. If the first retry needs an approval, the others wait for it.

**Tests.** `TestRowsDoNotMoveWhileTheirRetriesMayBeInTransit`, `TestInsertedRowDoesNotRepeatARetryThatTheNodeHasNotSeen`.
