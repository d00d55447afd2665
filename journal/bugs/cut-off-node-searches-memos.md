# A revoked token still searched memos at a cut-off node

**Found by** an independent tester (a model), testing the fixes of tokens.

**How it showed.** A search by `EndToEndId` with `omit_memos=true` succeeded 40 s after the revocation.

**Cause.** That parameter skipped [the lease](cut-off-node-serves-revoked-token.md), although the search itself reads memos.

**Fix.** A search and `format=pacs.008` need the lease with any parameters.

**Tests.** `TestNodeThatCouldMissARevocationServesNoMemoToANamedToken` failed for the search before. The reproducer passes.
