# A former issuer's money cannot be redeemed

Found by an independent tester (a model), testing a cooperative's life cycle.

**Symptom.** After a vote replaces an issuer, the new one gets `AM14` for the money that the former one issued, and the former one `AG01`. The money still pays, but cannot leave the ledger.

**Cause.** An issuer may redeem its own outstanding amount and the supply that no member has outstanding. A former issuer's amount stays outstanding.

**Fix, in version 5.** A redemption from the issuer's own account takes, in this order: its own outstanding amount, what remains of the opening balances, and the outstanding amounts of the currency's former issuers by ascending member index.
A removed member counts as a former issuer even while the currency lists it. A current issuer's amount stays its own.

**Rejected.** Taking the former issuers' amounts before the opening balances. A redemption that version 4 accepts would then change other amounts, depending on the side of the activation on which it executes.

**Test.** `TestIssuerRedeemsTheMoneyOfFormerIssuers`.
