# A revoked token read at a cut-off node without a time limit

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** The token read memos 13 s after its successful revocation, and statements after 60 s.

**Cause.** The lease applied only to memos, lasted 30 s, and was checked only at the start of a stream.

**Fix.** [Every request](known-ids-memos-skip-log-and-lease.md) of a named token that concerns the member needs the lease, and each write of a waiting or streaming response checks it again. It lasts 12 s, the age of a current checkpoint.
A node that misses a revocation has its last checkpoint, and its last message from the revoking node, from before it. So 12 s later the token can do nothing anywhere.

**Rejected.** Holding the revocation's response for those 12 s whenever a node is silent. The operator gains nothing by waiting, and every revocation during a failover would take that long.

**Cost.** In a stall, a node that does not hear all of its member's other nodes serves only the root token. So does an only node that is `syncing` with an old checkpoint.

**Tests.** `TestNamedTokenWithoutALeaseCanOnlyDescribeTheNode`, `TestNodeThatCouldMissARevocationServesNoMemoToANamedToken`.
