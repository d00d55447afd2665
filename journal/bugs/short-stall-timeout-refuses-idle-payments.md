# With the minimum `stall_timeout`, a healthy idle network refused transfers

**Found by** an independent tester (a model), testing the signers.

**Symptom.** With `stall_timeout = "1s"` and no fault, about half of the transfers got 503 `stalled`.

**Cause.** An idle network finalizes only every 2 s.

**Fix.** A value below 4 s, two idle intervals, acts as 4 s. A higher minimum would have kept nodes with a released configuration from starting. Adding the interval only while idle would still refuse under load on long paths, where checkpoints can be over 1 s apart.

**Cost.** Such a node reports a stall up to 3 s later.

**Test.** `TestShortestStallTimeoutOutlastsAnIdleInterval`.
