# Bug: false-quota-notices-refuse-payments

**Found by** an independent tester (a model), testing the core with faulty peers.

**Symptom.** One notice each from most producers, 2 of 7 signers, made every node refuse all payments for an hour.

**Cause.** A router refused until the median of the times that the producers had stated. The fault bound counts signers, which can be most of the producers.

**Fix and cost.** A report needs more producers than can be faulty, as [lying-signers-hold-most-producers](lying-signers-hold-most-producers.md) describes.

**Test.** `TestReportsNeedMoreProducersThanSignersCanBeFaulty`. In the reproducer, every honest node paid.
