# A refusal called a reserved or corrected payment an equal, paid one

**Found by** an independent tester (a model), testing the fixes of payment files. The fix of [later-equal-payment-hides-repeated-file](later-equal-payment-hides-repeated-file.md) caused it, and no release has it.

**Symptom.** The refusal said "equals payment X, which was paid", although X was only reserved, or was a retry with other content.

**Cause.** The plan built that description from an entry, and set neither its status nor the retried ID.

**Fix.** It sets both, also for a payment that a row of the same file hides. There is no cost.

**Tests.** `TestRefusalForAnOverlappingFileDescribesItsPayment`, `TestRefusalForAHiddenPaymentStatesThatItIsReserved`.
