# Bug: largest-batch-starves

**Found by** an independent tester (a model), testing the core. Release 0.2.0 has it too.

**Symptom.** With a block limit of 2,000 operations, an acknowledged client-signed batch of 2,000 stayed pending until it expired, beside a
light load of other members. By the same reasoning, so could 2,000 exchanges with the default limits, since a block has 2,048 signatures.

**Cause.** A producer fills its block by ascending share. The large batch came last in every block, and fitted only an otherwise empty one.
Small blocks also give the limit no growth.

**Fix.** In the producer, for every protocol version: a batch that takes over half of any limit, and that the smaller shares leave no room for, goes
first in at most one of 16 blocks of each producer. Senders of such batches take turns. Aging the batch was no option, since the queue keeps it for one slot,
and its resend goes to another producer. More room in version 3 would have changed a rule, and left the older versions as they were.

**Cost.** A batch that this displaces is resent at once, and its router counts an omission against the producer. Members that send such
batches all the time can do that in those blocks. The first version allowed one of four, which left too little of the 12 s.

In the simulator, 10 of 30 members sent 2,000 exchanges for every block, under a signature limit that left room for nothing else. No transfer of the others was refused. In seconds:

| Promotion | Network | Seeds | p99 | Slowest |
|---|---|---|---|---|
| None | `wan` | 1 | 0.9 | 1.2 |
| In one of 4 blocks | `wan` | 7 | 2.9 to 3.7 | 3.8 to 7.3 |
| None | `harsh` | 1 | 2.2 | 2.7 |
| In one of 4 blocks | `harsh` | 7 | 4.7 to 5.3 | 5.6 to 9.7 |
| In one of 16 blocks | `harsh` | 2 | 4.1 to 4.2 | 5.3 to 5.4 |

These runs had small transfers. With the sizes of 8,000/s the slowest took 18 to 24 s, but that setting also inflates each exchange to 40 kB, so it shows nothing about the attack.

**Tests.** `TestBatchThatNeedsAWholeBlockIsIncludedBesideOtherSenders` and `TestLargeBatchesDisplaceOtherSendersInFewBlocks` failed without the fix.
The reproducer's batch was final after 0.2 and 0.1 s. `TestLargestBatchesOfAThirdOfTheMembersDelayNoTransferBeyondTheLimit` holds the attack.
With default parameters, 120 simulated members and 1,500 transfers/s, a client-signed batch of 2,000 exchanges was final after 0.8 s. Without the fix it waited for the end of the load.
