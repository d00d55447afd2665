# A cancelled payment still awaited its approval

**Found by** an independent tester (a model), testing the console.

**Symptom.** After the cancellation of its ID, a payment stayed `waiting` in `/v1/approvals` and in the console.

**Cause.** Only a decision, the expiry or a revocation ended an approval.

**Fix.** The list and its metric omit an undecided approval whose ID has a permanent outcome. The record stays, so a late decline of a paid ID gets 409 and not 404.

**Cost.** One look-up of an ID for each waiting approval in the list. The record counted against the token's 1,000 waiting approvals, which was [a bug](cancelled-payments-block-approvals.md).

**Test.** `TestCancelledPaymentAwaitsNoApproval`.
