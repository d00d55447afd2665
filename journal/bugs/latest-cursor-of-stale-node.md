# Bug: latest-cursor-of-stale-node

**Found by** an independent tester (a model), testing the clients, as a lead.

**Symptom.** A stalled or cut-off node started `cursor=latest` at its old checkpoint, so credits from before the request arrived as new ones.

**Cause.** Only a syncing node refused `latest`.

**Fix.** `latest` needs a current checkpoint, and gets a retryable 503 otherwise.

**Cost.** No stream can start at `latest` during a stall. One with a cursor or a position can.

**Tests.** `TestLatestCursorNeedsACurrentCheckpoint`.
