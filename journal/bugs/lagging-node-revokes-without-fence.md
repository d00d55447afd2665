# A node that had not seen the new payment key revoked without a fence

**Found by** an independent tester (a model), testing a record of clients.

**Symptom.** The revocation got 200 with no fence on the ledger, and the token's counter leg paid.

**Cause.** The node decided that no fence was needed from a checkpoint in which the payment key was still revoked, and did not look again.

**Fix.** If the member can pay at the checkpoint in which the revocation became final, and could not at the start, the publication is repeated. That covers a new key, a reinstatement and the activation of version 4.

**Cost.** One more round of entries in that case.

**Test.** `TestNodeThatIsBehindTheActivationRevokesWithAFence`.
