# An overloaded producer omits a batch that only an unmerged block holds (open)

**Found by** [a review](../reviews/same-mistake-cases-of-stalls.md) of the fix of [unmerged-blocks-censor-payment](unmerged-blocks-censor-payment.md), which has the attack and the failed attempts.

**Symptom.** While its queue delay exceeds 150 ms, a producer drops a batch that any recent block holds. A Byzantine producer can so delay a payment for as long as the producers that get it are overloaded.

**Why it is open.** Without the exception, duplicates raised the p99 of an overload from 5.4 to 7.0 s.

**Test.** `TestUnacknowledgedBlockStillPreventsAResendAtAnOverloadedProducer` expects the failure.
