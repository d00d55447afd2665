# A token that only a stopped node knew could not be revoked

**Found by** an independent tester (a model), testing a record of clients.

**Symptom.** The only running node responded with a permanent 404 and wrote no fence. The token paid once the other node returned.

**Cause.** The store's 404 preceded the publication, although a fence needs only the name.

**Fix.** The root token [fences an unknown name](older-tokens-directory-weakens-fence.md). If that fails, or a named token asks, a node that has not heard its member's other nodes responds with 503.

**The token's own requests** got a permanent 401 at a current node that had not received it. A secret now ends with its creation time, and an unknown one gets 503 until each other node has sent its tokens 12 s after that time.
A 503 for every unknown secret while a node is down was rejected, because it would hide a wrong token for the whole outage.

**Cost.** A secret has 34 characters instead of 26. One that release 0.4.0 has created still gets 401.

**Tests.** `TestRootTokenRevokesANameThatOnlyAnotherNodeKnows`, `TestNewTokenGets503AtANodeThatHasNotReceivedIt`.
