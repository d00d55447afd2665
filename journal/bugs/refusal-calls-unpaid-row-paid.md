# A refusal said that an unpaid row was paid

**Found by** an independent tester (a model), in 5 of 728 files that ran with moved rows, retries and faults.

**Symptom.** A row was rejected. The file was reordered, and its retry paid another row under that ordinal. A new file with the unpaid row was then refused,
because it "equals payment X, which was paid". An operator would have left it unpaid.

**Cause.** The search follows an equal attempt's retries, whatever their content.

**Fix.** The refusal names the unpaid attempt and its retry, and says that the content can differ. Ignoring such a retry was rejected: it usually is the
corrected row, and the uncorrected file would then pay it again under another reference.

**Test.** `TestRefusalNamesTheEqualAttemptIfARetryWithOtherContentPaid`.
