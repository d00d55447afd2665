# A token that a revoked token had created kept paying

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A stolen `operate` token created another. After the first one's revocation and the removal of the node, the second paid 900,000 USD.

**Cause.** A revocation ignored `CreatedBy`.

**Fix.** A token stores its creator's hash and ends with it, at every node and also through the ledger alone. The revocation fences each descendant before it succeeds.
It can fence only those that it knows, so a named token gets a new token with `submit` or `approve` only once every other node has sent that token back.
A token of 0.4.0 names its creator only by name. It ends at an explicit revocation of that name or of an ancestor, and never by the upgrade itself.

**Rejected.**

- Failing the revocation of an `operate` token while a node is silent. That puts the cost on the urgent action instead of the rare one.
- Ending the tokens of a removed node. A compromised node can state any origin, and a planned removal would end the member's payments. The runbook replaces all tokens after a compromised machine.

**Cost.** The routine revocation of an administrator's token ends the tokens that it created. While one of the member's nodes is down, only the root token can grant `submit` or `approve`.

**Tests.** `TestRevocationEndsTheTokensThatTheTokenCreated`, `TestLedgerRevocationOfItsCreatorEndsATokenThatOnlyAnotherNodeKnows`, `TestNamedTokenCreatesAPayingTokenOnlyWithTheOtherNodes`, `TestRevocationEndsTheDescendantsOfRelease4ButNoNamesake`.
