# A consistency proof accepted a receipt with 100 times the amount

**Found by** an independent tester (a model), testing tokens and access.

**How it showed.** Retired keys signed the genuine log root with the exponent 0 for SEK. `receipt consistency --epochs` then proved 1250 SEK.

**Cause.** The log holds indexes and minor units. The names and exponents come from a receipt's own certificate, and nothing compared those of the two receipts.

**Fix.** A verified `Checkpoint` carries its names in unexported fields, and `VerifyConsistency` requires those of the older one to be a prefix of the newer one's. A new function that takes two receipts would have left existing programs exposed. The command no longer prints the time of a checkpoint that only retired keys state.

**Tests.** `TestConsistencyRefusesAGenuineLogUnderForgedNames` failed before. The reproducer's command exits with 1.
