# Bug: false-queue-delays-refuse-payments

**Found by** an independent tester (a model), testing the core with faulty peers.

**Symptom.** A false queue delay in the headers of most producers, 2 of 7 signers, made the nodes refuse three quarters of 2,000 transfers/s.

**Cause.** A router believed a queue delay from over a third of the producers, and full links from over half. The fault bound counts signers, which can be most of the producers.

**Fix and cost.** A report needs more producers than can be faulty, as [lying-signers-hold-most-producers](lying-signers-hold-most-producers.md) describes.

**Test.** `TestReportsNeedMoreProducersThanSignersCanBeFaulty`. In the reproducer, all 50,000 transfers were final, the slowest after 0.9 s.
