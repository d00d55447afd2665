# The amount 025,000 paid 25.00

Found by an independent tester (a model), testing earlier leads. The reproducer is `zero-padded-amount-divided-by-1000`.

**Symptom.** `25,000` was refused as ambiguous, and its padded form was not.

**Cause.** Any leading zero counted as proof of a decimal separator.

**Fix.** The test ignores leading zeros.

**Cost.** None.

**Tests.** `TestLeadingZerosDoNotSettleAnAmbiguousAmount`.
