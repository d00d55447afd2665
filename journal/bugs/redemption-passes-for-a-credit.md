# Bug: redemption-passes-for-a-credit

**Found by** an independent tester (a model), testing the commands. It was seen once on real nodes, and has no script.

**Symptom.** `receipt verify --expect creditor=M --expect amount=X` exited with 0 for a `redeem` that had destroyed X of the removed member M.

**Cause.** Only the creditor's fields can name another member's account, so such a redemption has the debited account there. `redeem` counted as a payment.

**Fix.** An expected `creditor` or `credit_account` matches a redemption only with `--expect type=redeem`.

**Test.** `TestExpectedCreditIsNotSatisfiedByARedemption`.
