# A restored tokens directory paid a declined payment

**Found by** an independent tester (a model), testing the operator's tools.

**How it showed.** The directory was copied between an approval and its decline, and put back after a lost disk. The repeat of the declined transfer of 900,000 USD became final.

**Cause.** A decline of a member's only node is only in that directory.

**Fix.** A store that [finds itself in a copy](restored-tokens-directory-resets-daily-limit.md) sets every approved payment back to waiting, before it writes the usage file that ends that state. Another node of the member then sends the decisions that it has. The same cases stay undetected.

**Test.** `TestCopiedDirectoryRequiresNewApprovals`. The reproducer gets 403.
