# A node that was down at a token's creation refused it all day

**Found by** an independent tester (a model), testing tokens and access.

**How it showed.** The token's first payment got `limit_exceeded`, with the whole limit shown as spent.

**Cause.** The time at which a store began was first written with a daily limit, so each restart before that looked like a lost directory.

**Fix.** A node writes it as soon as its member has another node. A node that is really new still shows its missing share as spent.

**Tests.** `TestNodeThatWasDownAtTheCreationOfATokenHasItsDailyShare`. The reproducer's payment is final.
