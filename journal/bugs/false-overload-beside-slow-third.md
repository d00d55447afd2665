# A step of the load beside a slow third causes a false overload (open)

**Found by** an independent tester (a model), testing the edits of tests.

**Symptom.** In the simulator, a member with a healthy node gets 429 when the load steps to what stands for 32,000 transfers/s. The reported seeds 65, 67 and 69 now pass, but only because the schedule has changed:
seeds 59, 61, 80 and 95 of the first 100 refuse 1, 27, 1 and 12 transfers.

**Cause, and the failed attempt.** See [the review](../reviews/fault-test-review.md#seeds-that-fail-the-saturated-thirds-test). The load is four times the promised one, and the refusals are retryable.

**Test.** `TestStepBesideASaturatedThirdStillCausesAFalseOverload`.
