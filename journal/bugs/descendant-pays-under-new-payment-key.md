# A revoked token's descendant paid under the member's next payment key

**Found by** an independent tester (a model), testing the fix of [replaced-secondary-leg-pays](replaced-secondary-leg-pays.md).

**Symptom.** On protocol version 4, a descendant existed only at a stopped secondary of release 0.4.0. The operator revoked the payment key, as the 503 advised, and the token's revocation then succeeded. The secondary started with a new payment key while the primary was down, and the descendant paid 900,000 USD.

**Cause.** A revoked payment key, or a suspension, closed every gap in the records. It ends what was signed, but not a token that release 0.4.0 still honors.

**Fix.** Before version 5, only that node's report or its removal closes this gap, and the 503 names those two. After the activation, release 0.4.0 cannot follow the ledger, so the earlier rule holds.

**Cost.** On version 4, the revocation of a token with `operate` and `submit` or `approve` takes effect, but gets 503 beside a node that has not reported, also while the member cannot pay.

**Test.** `TestVersion4RevocationAwaitsAPeerReportDespiteARevokedPaymentKey`.
