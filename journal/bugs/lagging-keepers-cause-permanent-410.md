# A ledger page got a permanent 410 while its keepers lagged

Found by an independent tester (a model), testing the archive and recovery. The reproducer is `lagging-keepers-cause-permanent-410`.

**Symptom.** A pruned page of the newest segment got 410, and succeeded a moment later.

**Cause.** The node asked for the proof in its own latest ledger size, and took every failure for a missing entry.

**Fix.** It asks for the proof in the size of its pruning base, which the keepers passed long ago. If more than a third of the keepers claim the entry, a failure is a retryable 503.

A page that reached from the pruned range to the head still asked for a proof in the head, which gave 410 if its only holder lagged. The request now ends at the base.

**Rejected.** A 503 on any claim would let one member hide `available_from` forever.

**Cost.** None.

**Tests.** `TestKeepersThatLagServeAPrunedPage`. `TestLaggingHoldersServeAPrunedPageThatEndsAtTheHead`.
