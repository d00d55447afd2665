# A token that only a stopped node knew could not be revoked

**Found by** an independent tester (a model), testing a record of clients.

**Symptom.** The only running node responded with a permanent 404 and wrote no fence. The token paid once the other node returned.

**Cause.** The store's 404 preceded the publication, although a fence needs only the name.

**Fix.** The root token [fences an unknown name](older-tokens-directory-weakens-fence.md). If that fails, or a named token asks, a node that has not heard its member's other nodes responds with 503.

**Open.** The token's own requests still get 401 at a current node that has never received it.

**Test.** `TestRootTokenRevokesANameThatOnlyAnotherNodeKnows`.
