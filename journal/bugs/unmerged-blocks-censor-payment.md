# Bug: unmerged-blocks-censor-payment

**Found by** an independent tester (a model), testing faulty producers.

**Symptom.** One faulty producer of four omitted a batch, and then put it every 2.5 s in a block for an old, unused slot, which it sent to under a third of the signers. The payment was still pending after 48 s.

**Cause.** Any accepted block removed its batches from a producer's queue, and had them refused for 3 to 6 s. No quorum acknowledged these blocks, so they were never merged, and each renewed the refusal.

**Fix.** The queue only notes which recent blocks hold a batch. A producer selects its parents first, and drops a batch if one of those blocks is in their past. The batch then shares the fate of the producer's own block, whatever
the reason that another block is not merged: acknowledgments, the merge margin, a demotion or an equivocation. That replaced the special case `dependsOnEquivocator`.

**What failed.** The rule without an exception made an overload worse, because honest blocks are then merged late and their batches were included twice. In `TestOverloadIsRefusedAtItsSource/the_senders_are_fast` over 16 seeds, the worst p99 was
5.4 s before, 7.0 s with the plain rule, and 5.3 s with the exception: a producer whose queue delay exceeds 150 ms trusts every block, as before.
Refusing a batch only once was rejected, because the attacker can time that once for each producer.

**Cost.** A resend can be included a second time while its first block waits for acknowledgments. The attack still works against producers for as long as they are overloaded.

**Tests.** `TestUnacknowledgedBlockDoesNotPreventAResend`, and `TestLateBlocksForSomeSignersKeepThePromisedLatency` with the new behavior `unmerged-batches`. With 7 of 11 producers on `harsh`, its worst p99 fell from 71.5 and 70.4 s to 3.7 and 3.1 s.
In the reproducer no transfer took over 0.6 s.
