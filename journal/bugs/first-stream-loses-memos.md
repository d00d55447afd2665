# A new client read credits without memos, although its member's other node had them

**Found by** an independent tester (a model), testing clients' records under faults.

**How it showed.** The primary lacked the newest memo key and failed `/readyz`. A new client read 200 credits there before its first probe, all with `is_memo_unreadable`.

**Cause.** Only readiness said that the node could not read memos. Its responses still succeeded.

**Fix.** A node that lacks the newest memo key, and whose member has another node, responds with 503 where it cannot open a memo. That covers every client and proxy, which a probe before the first request would not.

**Cost.** If all nodes of a member lack that key, reads with memos fail until it is installed or rotated. `omit_memos=true` still works.

**Test.** `TestNodeWithoutTheNewestMemoKeyLeavesMemosToItsMembersOtherNode`. The reproducer passes.
