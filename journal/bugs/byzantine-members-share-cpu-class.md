# Flooding members delay the batches of the other plain members

**Found by** a model, reviewing the schedule and the quotas. It was not shown on real processes.

**Symptom.** With 300 members that each keep one frame of 30 ms waiting at a node with two cores, each batch of another member without a role waited 4.5 s.

**Cause.** All frames of such members waited for a CPU permit in one queue, in the order of their arrival.

**Fix.** That queue uses start-time fair queueing by sender, charged with the measured time, which includes the decoding. A member below its share goes first.
Blocks of signers and producers keep their order of arrival, because an honest producer is a heavy sender.

**Limit.** The first frames of members that start together have equal claims, so one batch can still wait for one such round.

**Cost.** An insertion scans the queue, which has at most one entry per connection.

**Test.** `TestBatchesOfALightMemberDoNotQueueBehindFloodingMembers`, in virtual time. It fails without the fix.
