# Bug: outbox-gauge-zero-after-restart

**Found by** an independent tester (a model), testing the system under stress.

**Symptom.** After a restart in a stall, the gauges showed an empty outbox, and the age of the oldest transfer started from 0.

**Cause.** The gauges were set only after a write or a commit, and the log holds no time of acceptance.

**Fix.** Restoring sets them. A restored operation's age is estimated from its expiry and the default lifetime, and is at least the uptime.

**Cost.** With an explicit `expires_at`, the estimate is too high by at most the default lifetime, or restarts from 0 if the expiry is further ahead than that.

**Tests.** `TestMetricsCoverRestoredOperationsBeforeAnyCommit`.
