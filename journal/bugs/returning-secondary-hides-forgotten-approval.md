# A returning secondary hides a forgotten approval from its approver's revocation (open)

**Found by** an independent tester (a model), testing the fixes of revocations. Release 0.4.0 does the same, and the fix of [forgotten-approval-pays](forgotten-approval-pays.md) misses it.

**How it showed.** While the secondary was stopped, a token approved a counter leg at the primary, whose tokens directory was then lost or restored. After both had started, the approver's revocation succeeded, and the leg paid.

**Cause.** `MayLackDescendants` assumes that another node has every approval. A token's creation waits for every node of the member, but an approval does not.

**Untried.** Dropping that assumption for approvers would repair the response at the primary only, since the secondary has lost nothing and cannot know. An approval of a counter leg should wait for every node, as a creation does.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/returning-secondary-hides-forgotten-approval`.
