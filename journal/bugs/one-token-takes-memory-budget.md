# One token took the whole memory budget

**Found by** an independent tester (a model), testing access control.

**Symptom.** Beside 160 waiting requests of 1 MiB from a token that may pay 1 USD, every payment of another token got 429.

**Cause.** All tokens shared one counter.

**Fix.** The former limits now hold for each token, and the sum of all tokens may exceed them by the most that one token can hold. Named tokens also keep the ratio of the other shares, so two full tokens leave room for a third.

`check-memory-of-one-token.py` then showed a second way. One token's lists of invalid items kept the queue for CPU permits full, in which begun requests precede new ones, and another token's bulk request got 429 after 2 s.
Each token now has its own queue with that priority, and at most four of its requests wait in the shared one, in arrival order.

Messages of 64 KB with 8,000 empty transactions were parsed without a CPU share, and left another token 4 responses in 10 s instead of about 65. A message now gets that share by its estimate, not its size.

**Result.** Ten kinds of request from one token, for 8 s each on three cores, took the node to 1,229 MiB, which is the collector's soft limit. No request of another token was refused.

**Rejected.** A share of nine tenths, as for connections, would leave 9 MiB. Another token's bulk requests and messages, which need up to 112 MiB, would still be refused.

**Cost.** The requests of several tokens can hold 352 MiB instead of 176.

**Left.** The outbox and the member's quota have no share for each token.

**Tests.** `TestOneTokenCannotTakeTheMemoryOfAnother`, `TestOneTokenCannotTakeEveryCPUPermit`.
