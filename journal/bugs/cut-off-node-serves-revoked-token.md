# A cut-off node served memos to a revoked token without a time limit

**Found by** an independent tester (a model), testing the known issues.

**How it showed.** 45 s after a successful revocation, the token read a statement with its memos at the isolated secondary.

**Cause.** Only writes needed a current ledger.

**Fix.** Memos need a lease: within 30 s, a checkpoint or tokens from each of the member's other nodes. The first attempt selected the routes by their `omit_memos` parameter and missed the statement, which did not declare it; the test and the reproducer both showed that.

**Cost.** If the network stalls while another node of the member is down, a named token with `read_memos` must pass `omit_memos=true` after 30 s. Reads without memos stay available, since every member sees that data.

**Tests.** `TestNodeThatCouldMissARevocationServesNoMemoToANamedToken`. The reproducer gets 503.
