# The promise check took a rule of version 5 for a violation

Found by an independent tester (a model), checking the promises.

**Symptom.** `check-promises` with `mixed-faults` reported two acceptances that were rejected with `DS02`, half a second after their debtor's key was revoked.

**Cause.** The product was right: version 5 rejects the acceptance of a transfer that was reserved before a cutoff or fence. The checker knew only revocations of an entry's own member.

**Fix.** It allows that rejection if the debtor's key was revoked between the transfer and the acceptance, or a token that sent the transfer has a fence before the acceptance. It does not yet require the rejection.

**Test.** `TestDS02OfAnAcceptanceNeedsARevocationAfterItsTransfer`.
