# Bug: replaced-machine-expires-future-ids

**Found by** an independent tester (a model), testing the fix of [replaced-secondary-strands-transfers](bug-replaced-secondary-strands-transfers.md), which caused it.

**Symptom.** On version 3, after a revocation, the replacement of a secondary and a new payment key, the old machine's keys sent a newly signed, expired batch. The primary emitted an expiry event for that invented transfer, and the first real payment with its ID got 409.

**Cause.** The handoff session admits a former identity key, and the node cannot tell when a retired payment key signed a batch. By reading, that lasts about 70 minutes, and a removed secondary or a faulty member could already deliver such a batch.

The fix stays, since it ends transfers that had no terminal status after an ordinary procedure, and this bug needs stolen keys and moves no money.

**Open.** No fix was tried. The expected-failure test is `replaced-machine-expires-future-ids.py`.
