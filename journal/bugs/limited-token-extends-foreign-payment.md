# A limited token made another token's transfer pay after its deadline

**Found by** an independent tester (a model), testing tokens and access.

**How it showed.** During a stall, a token limited to 1 EUR repeated the root token's pending transfer of 500,000 USD with a later `expires_at`. The transfer paid after its first deadline.

**Cause.** To avoid a second charge, an extension skipped all of the token's checks, and nothing recorded whose attempt it extended.

**Fix.** An extension is authorized like a new payment. The record keeps in memory the token that was charged, and only that token's extension is free. It still needs its approval, so a decline stops it. The refusal says that the earlier attempt can still pay.

Checking the currency and the limit per payment without ever charging was rejected: a token with only a daily limit could still extend any amount. Storing the token in the outbox log would change the disk format for a rare case. So the cost is that after a restart the first extension of a token's own pending payment counts against its daily limit again.

**Tests.** `TestExtensionOfAnotherTokensPaymentIsWithinTheLimits` (four limits, node-signed and client-signed) failed before. `TestExtensionOfAnOwnPaymentIsNotChargedAgain` keeps the free extension. The reproducer gets 403, and the transfer expires.
