# The retry of a cancelled ID passed a payment that the file's own row hid

**Found by** an independent tester (a model), testing with random histories of files.

**Symptom.** A paid file had equal rows, and one got a new ID. The file was refused, then cancelled, and its `--retry-rejected` paid that row again.

**Cause.** [The search behind an own row](own-row-hides-replaced-id.md) skipped every row that had an attempt. A cancellation is an attempt that was compared with nothing.

**Fix.** It skips only the payments that the attempt has passed, by the rule of [same-slot-payment-passes-retry](same-slot-payment-passes-retry.md).

**Cost.** The retry of an expired or cancelled row needs a flag if the file has lost an equal paid row, as it does when no other row hides that one.

**Test.** `TestCancellationOfAReplacedIDDoesNotLetItsRetryPayAgain`.
