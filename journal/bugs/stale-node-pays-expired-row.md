# A rerun at a stale node paid an expired row

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `stale-node-pays-expired-row`.

**Symptom.** A row that was reported `expired` was paid by a run without `--retry-rejected`.

**Cause.** The stale node's 404 counted as never sent, and the run's later `--expires-at` then made a new attempt.

**Fix.** [Planning needs a current checkpoint](stale-node-reports-paid-row-rejected.md). That can still be 12 s old, so a run that retries nothing also sends the header `Lindqvist-Ignore-Later-Expiry`, with which an expiry never makes a new attempt. A node of 0.2.0 would refuse a parameter; it ignores the header, and keeps that race.

**Cost.** A rerun no longer extends an attempt that is pending at its node.

**Tests.** `TestFileWaitsForACurrentCheckpoint`, `TestRowWhoseExpiryTheNodeLearnsAfterThePlanStaysUnpaid`.
