# A return missed a payment of release 0.1.0

**Found by** an independent tester (a model), testing the operator's tools; it was the limit of [first-release-payment-loses-references](first-release-payment-loses-references.md).

**Symptom.** A return or recall without the transfer's ID got `NOOR` if it stated `InstdAmt`, the debtor's `ClrSysRef`, or a name that 0.1.0 had shortened.

**Cause.** A value that format 1 does not record counted as a different one.

**Fix.** Such a value matches anything, and a name of a memo with `is_truncated` matches each name that starts with it. A `ClrSysRef` in the form of an ID still names only that transfer.

**Cost.** Those values no longer exclude an old payment, so a return that also matches a later one is refused as ambiguous.

**Test.** `TestReturnMayStateWhatAFormat1MemoHasNotRecorded`.
