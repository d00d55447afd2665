# An event stream ended for good while its gap was being filled

**Found by** an independent tester (a model), testing the clients and connectors.

**How it showed.** After its node had returned through a snapshot, `lindqvist events` exited with a permanent 410. The manual's advice, to continue at `position`, would have skipped a credit that the node served 10 s later.

**Cause.** The 410 did not tell a gap from pruned history, and the client took every retryable 410 for an absence, which it does not retry.

**Fix.** The 410 of the member's own events is retryable while its history has a gap, by the rule that returns already use, and the client reconnects after it.

**Cost.** At a gap that nobody holds, the command keeps waiting until its user restarts it behind the gap.

**Test.** `TestEventStreamWaitsForTheBackfillOfItsCursor`. The reproducer passes.

**A start within the gap.** The command outlasted the 410 only if it had connected before. It now also waits from its start, and says so once (`TestEventsThatStartsInAGapWaitsForTheBackfill`).
