# Separate files of one row counted as one repeated file

**Found by** an independent tester (a model), testing the fixes of payment files. The fix of [later-equal-payment-hides-repeated-file](later-equal-payment-hides-repeated-file.md) caused it, and no release has it.

**Symptom.** Two files of one row paid a fee. A third file with that fee was refused once it gained a second one.

**Cause.** The plan grouped entries by origin, and such files have none.

**Fix.** Entries without an origin are one file only within one slot. Ignoring them was rejected, since the files of the command of 0.4.0 have none either.

**Cost.** Such a file's rows in different slots do not add up under this rule, and single payments that share a slot do.

**Tests.** `TestSeparateFilesOfOneRowAreNoRepeatedFile`. `TestLaterEqualPaymentDoesNotHideAFileOfRelease040` guards the other direction.
