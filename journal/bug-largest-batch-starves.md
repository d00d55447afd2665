# Bug: largest-batch-starves

**Found by** an independent tester (a model), testing the core. Release 0.2.0 has it too.

**Symptom.** With a block limit of 2,000 operations, an acknowledged client-signed batch of 2,000 stayed pending until it expired, beside a
light load of other members. By the same reasoning, so could 2,000 exchanges with the default limits, since a block has 2,048 signatures.

**Cause.** A producer fills its block by ascending share. The large batch came last in every block, and fitted only an otherwise empty one.
Small blocks also give the limit no growth.

**Fix.** In the producer, for every protocol version: a batch that takes over half of any limit, and that the smaller shares leave no room for, goes
first in at most one of four blocks of each producer. Senders of such batches take turns. Aging the batch was no option, since the queue keeps it for one slot,
and its resend goes to another producer. More room in version 3 would have changed a rule, and left the older versions as they were.

**Cost.** A batch that this displaces is resent at once, and its router counts an omission against the producer. Members that send such
batches all the time can do that in a quarter of the blocks. That attack was not measured.

**Tests.** `TestBatchThatNeedsAWholeBlockIsIncludedBesideOtherSenders` and `TestLargeBatchesDisplaceOtherSendersInFewBlocks` failed without the fix.
The reproducer's batch was final after 0.2 and 0.1 s.
