# Routine updates blocked a failover and the removal of a compromised node

**Found by** an independent tester (a model), testing earlier leads.

**Symptom.** After two registrations and two rotations, `promote-secondary` and `remove-secondary` were refused for 6 hours.

**Cause.** Every update took from one bucket of four.

**Fix.** In protocol version 3, a pure removal is free, since only a limited update undoes it. Registrations have a bucket of their own. So do promotions, new administration keys and
payment keys after a revocation. Both fall back to the bucket of updates. An overdraft of that one bucket was rejected: after a failover exercise, a rotation would wait for 30 hours.

The limit is a rule of the ledger, so version 2 keeps it. The script `old-versions-lack-governance-rules.py` shows that.

**Cost.** Each epoch takes memory on every node, so the new buckets refill only once a day. A member can start 12 epochs a day instead of 8, and about 25 at once instead of 9.

**Tests.** `TestRoutineUpdatesDoNotBlockAFailoverOrTheResponseToATheft`, `TestEpochsWithoutAVoteStayBounded`.
