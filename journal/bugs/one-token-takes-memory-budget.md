# One token took the whole memory budget

**Found by** an independent tester (a model), testing access control.

**Symptom.** Beside 160 waiting requests of 1 MiB from a token that may pay 1 USD, every payment of another token got 429.

**Cause.** All tokens shared one counter.

**Fix.** The former limits now hold for each token, and the sum of all tokens may exceed them by the most that one token can hold. Named tokens also keep the ratio of the other shares, so two full tokens leave room for a third.

**Rejected.** A share of nine tenths, as for connections, would leave 9 MiB. Another token's bulk requests and messages, which need up to 112 MiB, would still be refused.

**Cost.** The requests of several tokens can hold 352 MiB instead of 176.

**Left.** The outbox and the member's quota have no share for each token.

**Test.** `TestOneTokenCannotTakeTheMemoryOfAnother`.
