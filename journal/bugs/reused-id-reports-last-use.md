# A paid ID got a rejection with a retry ID

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** The repeat of [an old ID](faulty-node-pays-old-id-again.md) lacked funds. The debtor's stream then had a `rejection` after the `debit`, and a pruning node reported `rejected`.

**Cause.** The second use got an entry.

**Fix.** Partial, and the same: producers drop the relayed batch, so no second entry arises. After a faulty producer's block, the event and a pruning node's look-up are still wrong. The rule for version 5 there prevents that.

**Test.** `TestProducersDropAnOldIDThatAnotherMemberRelays`.
