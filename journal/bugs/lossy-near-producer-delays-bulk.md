# Bug: lossy-near-producer-delays-bulk (open)

**Found by** an independent tester (a model), testing the core. **Promise:** A6.

**Symptom.** Six nodes ran on real TCP with 300 ms between regions. One of five producers began to lose 30% of its packets to and from the other regions. The first request of 300 rows of 2 KB from its region took
10.3 to 18.9 s, over 12 s in 4 of 6 runs. Later ones took under 5 s. Release 0.2.0 took 9.6 to 13.7 s in three runs. A complete cut of those links gave 9.0 to 13.9 s, and a split of the whole region for 5 s once 19.2 s.

**Likely cause, not traced.** The batches enter blocks that only that region gets in time. `collectBypassedBatches` waits for the slow start, the block timeout and finality, and the resend then needs a slow start of its own.

**Attempt.** A `maxAvoidanceDelay` of 4 s gave 15.5 and 10.8 s.

**With datagrams,** the slowest request takes 1.8, 2.0 and 2.6 s, and with the complete cut 2.0, 2.3 and 2.3 s. The bug remains on TCP alone.

**Second attempt.** A bypassed batch returned to the same near producer, because the slow start put all others beyond `maxAvoidanceDelay`. Its resends now skip that producer,
which in the router's harness gives 4.8 instead of 8.6 s (`TestBypassedBatchDoesNotReturnToItsNearProducer`). On real TCP it gained nothing measurable: 8.0, 9.4 and 12.9 s,
against 8.7 to 13.9 s in six runs without it. So that was not the main cause.

It is now a case of [blocked-udp-with-loss](blocked-udp-with-loss.md).
