# A first secondary ended the refunds of earlier payments

**Found by** an independent tester (a model), testing a bank's daily use.

**Symptom.** A transfer that was reserved before the registration and refused after it stayed charged.

**Cause.** A charge names its node's identity key only if the member has several nodes, and the count matched only the present form. A rotation of that key had the same effect.

**Fix.** The count matches the form without a key, and every key with which the store was opened, which the usage file now lists. It skips an earlier key that another node has, as after a cloned disk.
The new node matches the form without a key too. That is safe, because it starts that day with the whole limit as spent and [replays no refund](second-upgrade-refunds-daily-limit.md).

**Cost.** None.

**Test.** `TestChargeIsRefundedAfterARegistrationAndARotation`.

**An overwritten usage file** lacks the keys since its copy, so the recount missed the day's payments under a key that had been replaced again. On the day of an overwrite, it now counts every payment that names none of the member's present nodes.
That includes those of a node that was removed that day. The test is `TestOverwrittenUsageRecountsThePaymentsOfEveryFormerIdentityKey`.
