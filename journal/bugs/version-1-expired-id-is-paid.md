# A restored attempt paid an expired ID in protocol version 1

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `version-1-expired-id-is-paid`.

**Symptom.** An ID was reported `expired`, and a backup that held an earlier attempt with a longer lifetime then paid it.

**Cause.** A marker of version 1 cancels nothing, and the restored node sent its log before it had caught up.

**Fix.** On version 1, a node sends its log only once it is current, and withholds an attempt whose ID has a marker unless it accepted the attempt after that marker. It logs a copy of the marker before such an attempt. In a log of an earlier release, a stored expiry shows the same. A withheld attempt expires, or an explicit `expires_at` sends it.

**Rejected or failed.** Logging the ledger size with each attempt needs a new log format. Release 0.2.0 reads the copy of the marker and drops it.

**Cost.** After a restart on version 1, resends wait for the catch-up. A copy that is in transit can still pay: only the rule of version 2 cancels those, so the model keeps its exemption for them.

**Tests.** `TestRestoredAttemptIsNotSentAfterAMarkerOfVersion1`, `TestAttemptAfterAMarkerOfVersion1OutlastsARestartAndTheActivation`.

## Client-signed batches

**Symptom.** Another member's node held a client-signed copy with a later expiry while it was down or cut off, and sent it after the ID had been reported `expired`.

**Fix.** On version 1, such a node treats client batches like its own log. After a start it sends them only once it is current. While its last checkpoint is over 12 s old, its router
gives up those that it has held for 12 s, and gets them back from the outbox once the node is current. A batch stays withheld if one of its IDs has got a marker since the node accepted it. A repeat sends it.

**Cost.** The other operations of a withheld batch expire too, unless it is repeated. After a stall on version 1, client batches leave one checkpoint later.

**Test.** `TestRelayedBatchIsNotSentAfterAMarkerOfVersion1`.

## Why no fix is complete

The copy still pays if it is in a block, at a node of an earlier release, or at one that was away for less than 12 s. The reproducer shows the last.

Version 1 discards an unexpired, authorized operation only if its ID has an entry. Let the debtor's node report `expired` at any time. A moment earlier, the client may have given a copy with the
maximum lifetime to another node, which the debtor's node cannot reach. That copy can only be stopped by an entry under the ID, and such an entry also stops every explicit
new attempt, which release 0.1.0 promises. Revoking the payment key would stop all the member's other payments. Waiting `max_lifetime_ms` before the report, which this entry once called complete, is not: the same copy can arrive at the end of that wait.

Producers could omit a batch that cites a block before the marker of one of its IDs. A new attempt may cite such a block too, so that would drop valid retries, and would still miss concurrent blocks.
