# A removed member with a secondary got 503 for every revocation, forever

**Found by** an independent tester (a model), testing a record of clients.

**How it showed.** The response advised a repeat, which never succeeded, even after both nodes had revoked the token.

**Cause.** A member with several nodes revokes through the ledger, and a removed one can write no entry. [The earlier fix](removed-member-cannot-revoke.md) covered only a member that had never had a secondary.

**Fix.** The request succeeds if the member had one node at its removal. Otherwise it gets a permanent 403, which says that this node has revoked the token and that each other one needs the request.

**Rejected.** A success would be false, because the other node still serves memos to the token.

**Cost.** None.

**Test.** `TestRemovedMemberWithASecondaryGetsAPermanentResponse`.
