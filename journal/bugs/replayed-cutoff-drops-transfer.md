# A replayed cutoff dropped later transfers

Found by an independent tester (a model), testing with a record of clients' requests.

**Symptom.** A node that fetched its ledger again never sent its pending transfers, if its member had once been suspended or had revoked its key.

**Cause.** The router had them during the replay, and discards everything revocable when it passes a cutoff. It could also sign them with a reference before that cutoff.

**Fix and cost.** The outbox [holds restored attempts](restore-expires-paid-transfer.md) until the replay has ended.

**Test.** `TestReplayedCutoffDoesNotDropALaterTransfer`.
