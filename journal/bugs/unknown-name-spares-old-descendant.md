# The revocation of an unknown name spares the tokens that it created under release 0.4.0 (open)

**Found by** an independent tester (a model), testing the fixes of tokens and revocations.

**Symptom.** Two hours after the activation of version 5, the primary lost its tokens directory while the secondary was down. The revocation of a token of 0.4.0 got 404, "it has now ended".
The secondary returned, and a token that the revoked one had created under 0.4.0 paid 90,000 USD. A repeat of the revocation then ended it. 2 of 2 runs; with the directory kept, it gets 401.

**Cause.** The secondary learns the revocation only from the ledger, and cannot tell it from one by 0.4.0, which spares such tokens ([late-descendant-of-old-node-pays](late-descendant-of-old-node-pays.md)).
`listAncestors` then omits the revoked creator from the credential.

**Not tried.** A fence whose bound follows the activation of version 5 comes from this release. It can also be that of a later namesake which ended as a descendant, so that rule could end a valid token.

**Test.** `TestFenceAloneStillSparesADescendantOfRelease4` shows it.
