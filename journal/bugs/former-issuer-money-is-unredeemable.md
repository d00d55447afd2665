# A former issuer's money cannot be redeemed

Found by an independent tester (a model), testing a cooperative's life cycle.

**Symptom.** After a vote replaces an issuer, the new one gets `AM14` for the money that the former one issued, and the former one `AG01`. The money still pays, but cannot leave the ledger.

**Cause.** An issuer may redeem its own outstanding amount and the supply that no member has outstanding. A former issuer's amount stays outstanding.

**Open.** That is execution, which is frozen in version 4. Appointing the former issuer again lets it redeem, unless it has been removed. `TestKnownIssuesOfTheAPIStillShow` shows it.

## Rule for version 5

A redemption from the issuer's own account takes, in this order: its own outstanding amount, the outstanding amounts of the currency's former issuers by ascending member index, and what remains of the opening balances. It lowers each amount that it takes from, and is rejected if their sum does not cover it.
