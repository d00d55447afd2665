# A later use of an ID hid its payment

Found by an independent tester (a model), testing known issues. The reproducer is `reused-id-hides-paid-transfer`.

**Symptom.** A debtor used a paid ID again after the duplicate window. Both parties then reported `rejected`, and the return was refused.

**Cause.** Look-ups returned an ID's last entry, which is right only within one chain of attempts.

**Fix.** [`Store.ResolveID`](../decisions/payments/id-resolution.md) returns the first entry that was applied or reserved, unless that reservation was released and a later use paid. A decision names the open reservation of the ID.

**Rejected or failed.** "The first entry that consumed the ID" would report `rejected` for an ID that a later use paid.

**Cost.** A node that has pruned or not yet recovered the first payment reports the last use. A second payment under one ID cannot be returned by that ID.

**Tests.** `TestIDThatIsUsedAgainKeepsItsFirstPayment`, `TestFirstPaymentOfAnIDIsFoundBeforeTheIDIndex`, `TestReleasedReservationHidesNoLaterPaymentOfItsID`.
