# A revoked token received the memo of a later transfer

**Found by** an independent tester (a model), testing tokens and access.

**How it showed.** A look-up with `wait=final` was open at the revocation, and returned a transfer that was sent 13 s afterwards.

**Cause.** Only event streams watched the token.

**Fix.** Every `GET` of a named token gets a context that ends with it, and a writer that checks the token before each write. It answers 401, or aborts a download that has begun. Submissions are left alone, since an error would pass for the refusal of an accepted payment.

**Tests.** `TestRevocationEndsAWaitingLookUp`, at the revoking node and through the ledger. The reproducer gets 401 for the look-up and the receipt.
