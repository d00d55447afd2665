# A restored attempt paid an expired ID in protocol version 1

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `version-1-expired-id-is-paid`.

**Symptom.** An ID was reported `expired`, and a backup that held an earlier attempt with a longer lifetime then paid it.

**Cause.** A marker of version 1 cancels nothing, and the restored node sent its log before it had caught up.

**Fix.** On version 1, a node sends its log only once it is current, and withholds an attempt whose ID has a marker unless it accepted the attempt after that marker. It logs a copy of the marker before such an attempt. In a log of an earlier release, a stored expiry shows the same. A withheld attempt expires, or an explicit `expires_at` sends it.

**Rejected or failed.** Logging the ledger size with each attempt needs a new log format. Release 0.2.0 reads the copy of the marker and drops it.

**Cost.** After a restart on version 1, resends wait for the catch-up. A copy that is in transit, or a client-signed batch with a later expiry, can still pay: only the rule of version 2 cancels those, so the model keeps its exemption for them.

**Tests.** `TestRestoredAttemptIsNotSentAfterAMarkerOfVersion1`, `TestAttemptAfterAMarkerOfVersion1OutlastsARestartAndTheActivation`.

## Why the remainder stays

No node can stop a copy that is in a block or at a node of an earlier release, and execution in version 1 admits it. Considered, not built:

- Report `expired` only `max_lifetime_ms` after the marker. That is complete, but delays every expiry on version 1 by an hour.
- Let producers omit a batch that cites a block before the marker of one of its IDs. That misses concurrent blocks and older producers, costs a look-up per operation, and drops the batch's other operations.
