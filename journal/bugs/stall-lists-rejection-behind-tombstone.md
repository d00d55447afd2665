# Bug: stall-lists-rejection-behind-tombstone

**Found by** an independent tester (a model), testing the fix of [tombstone-hides-unpaid-payment](tombstone-hides-unpaid-payment.md), which caused it.

**Symptom.** From 12 s into a stall until `stall_timeout`, a rejection behind a tombstone was listed as `rejected` instead of in `undetermined`.

**Cause.** `resolveRetryRow` took the state `ready` for a current checkpoint.

**Fix.** It uses the rule of the page's `is_current`, which includes the checkpoint's age.

**Test.** `TestRejectionBehindATombstoneIsNotListedWhileFinalityIsBehind`.
