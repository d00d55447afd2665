# A modified node can send a burst of 20 s of its peak rate (open)

**Found by** reading [the design of the peak rate](../decisions/submission/peak-rate.md).

**Symptom.** A producer still admits a member's batches after 300,000 of its operations became final at one time. Their effect on other members' latency was not measured.

**Why it is open.** An honest node sends as much after a stall, when its full outbox arrives at once, and a producer cannot tell the two apart. No code was tried.

**Test.** `TestProducerStillAdmitsAMemberAfterABurstOfManySecondsOfItsPeakRate` expects the failure.
