# A restarted node refuses payments until it has caught up (open)

**Found by** the measurements of rolling upgrades.

**Symptom.** After a restart, a node refuses new transfers as `syncing`. In the simulator, one of seven nodes that was down for 5 s refused 14 and 16 transfers in two seeds, which is about half a second of its load. No other node refused any.

**Why it is open.** No fix was tried. A node that is behind cannot know whether an ID or a token has been used or revoked meanwhile, so its refusal is retryable. A second node of the member avoids the wait.

**Test.** `TestRestartedNodeStillCausesRefusals`, an expected failure.
