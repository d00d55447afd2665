# An intermediate certificate expired without a warning

**Found by** an independent tester (a model), testing a bank's operations.

**How it showed.** The intermediate ended in a day, and the metric stated 300.

**Cause.** The warning, the metric and the check of a renewal read only the leaf.

**Fix.** All three use the latest start and the earliest end of the served chain.

**Cost.** None.

**Test.** `TestCertificateIsValidOnlyWhileItsWholeChainIs`. The reproducer passes.
