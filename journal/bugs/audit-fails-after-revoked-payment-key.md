# Bug: audit-fails-after-revoked-payment-key

**Found by** an independent tester (a model), testing access control.

**Symptom.** The audit refused a genuine ledger from the first expiry marker or token revocation that a node signed while its member's payment key was revoked.

**Cause.** The replay gave every entry except governance the payment key.

**Fix.** It takes whichever of the member's keys `ledger.HasAuthority` accepts, so the rule exists once. A transfer of a member without a payment key still fails the audit.

**Cost.** None.

**Tests.** `TestReplayAcceptsOnlyWhatANodeCanSignWithoutAPaymentKey`.
