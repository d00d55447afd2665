# Bug: secondary-recalls-earlier-payment

**Found by** an independent tester (a model), testing the operator's tools and upgrades, on commit b4dc4b0.

**Promise:** G23; docs/iso20022.md says that no "pending or expired one of the member may match too". journal/bug-recall-hits-earlier-payment.md mentions this limit, but the
README's known issues do not, and the changelog lists the bug as fixed without a condition. A recall moves no money, so this is of low severity.

**Trigger:** `RENT` of 100.00 is final. Two of four signers are paused. The primary acknowledges `RENT` of 300.00. One second later, a camt.056 with only that `OrgnlEndToEndId` goes to the
secondary. It gets 202, and recalls the 100.00. 2 of 2 runs. At the primary (`--control`) it gets 422.

**Cause:** `listOutboxIDs` (internal/server/api/search_outbox.go) reads only the local outbox.

**Suggested fix (not built):** at a member with several nodes, require an ID or the original amount in a recall. Otherwise list it as a known issue.

**Open.** No fix was tried. The expected-failure test is `secondary-recalls-earlier-payment.py`.
