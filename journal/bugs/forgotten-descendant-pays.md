# A revocation missed a descendant that a restored tokens directory lacked

**Found by** an independent tester (a model), testing the fixes of revocations.

**Symptom.** A stolen token created another, which obtained a counter leg of 900,000 EUR. An older tokens directory was put back. The revocation of the stolen token succeeded, and the exchange became final.

**Cause.** A fence selects a name, and the node no longer had the descendant's. [The fix for a forgotten token](older-tokens-directory-weakens-fence.md) covered only the revoked name.

**Fix.** The revocation gets 503 and names this remainder if the token can grant `submit` or `approve`, predates the restore, and no other node has sent its tokens. That ends `max_lifetime_ms` after the restore, or with a revocation of the payment key.
A first version used only the store's start time, which a restore into the existing directory keeps. Each creation of a token now replaces the usage file, which records when a start found it overwritten, and the check for an unrecorded use of an approval takes that time too.

**Cost.** The same applies after a planned move of the tokens directory. The token itself is revoked and fenced at once.

A reserved transfer of the forgotten token could outlast that time, so the revocation [now names it too](returning-secondary-hides-forgotten-approval.md).

**Protocol version 5** needs none of this: an operation [states its token's ancestors](../decisions/security/fences.md#protocol-version-5-every-token-that-an-operation-depends-on) (`TestFenceEndsWhatALostTokensDirectoryRecorded`).

**Test.** `TestRevocationFailsWhileAForgottenDescendantCanPay`. The older token of `TestRevocationAfterARestoredTokensDirectoryEndsTheForgottenToken` no longer has `operate`, since its revocation must succeed there.
