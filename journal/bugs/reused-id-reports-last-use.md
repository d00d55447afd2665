# A paid ID got a rejection with a retry ID

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** The repeat of [an old ID](faulty-node-pays-old-id-again.md) lacked funds. The debtor's stream then had a `rejection` after the `debit`, and a pruning node reported `rejected`.

**Cause.** The second use got an entry.

**Fix.** The same: producers drop the relayed batch, and in version 5 execution gives it no entry without [an attestation](../decisions/payments/attested-ids.md). On version 4, the event and a pruning node's look-up are still wrong after a faulty producer's block.

**Tests.** `TestFaultyProducerGivesAPaidIDNoSecondEntry`, `TestProducersDropAnOldIDThatAnotherMemberRelays`.
