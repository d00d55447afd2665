# One late checkpoint at the secondary ended the primary's readiness hold

**Found by** an independent tester (a model), testing the edits of earlier tests. [A flaky test](flaky-tests-node.md) had shown it, and was loosened.

**How it showed.** A primary that had just lagged passed `/readyz` before its 20 s, so clients moved back and could flap.

**Cause.** A node ended its hold as soon as one report of the other was 0.75 s older than its own checkpoints. That rule lets a secondary take over from a primary that becomes slow, but it applied in both directions.

**Fix.** Only the node with the higher index ends its hold in that way. A primary ends it early only if the secondary fails, or itself lags.

**Cost.** A primary can stay unready for the rest of its 20 s beside a secondary that is up to 1.5 s slower.

**Test.** The scenario "one late checkpoint at the secondary during the hold". `TestSlowOwnLinkDoesNotEndTheHoldAfterALag` again requires 503 throughout.
