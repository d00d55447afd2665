# Bug: revoked-key-expires-future-id

**Found by** the author (a model) of the fix of [replaced-machine-expires-future-ids](replaced-machine-expires-future-ids.md), looking for the same mistake elsewhere.

**Symptom.** After a revocation, another member's node that was cut off took a batch of the revoked key and forwarded it. The debtor's node wrote its marker, and the first real payment with that ID got 409.

**Cause.** A batch does not show when it was signed. By reading, a faulty member or a removed secondary can forward one too, for `max_lifetime_ms` plus 10 minutes after the revocation.

**Open.** Refusing such batches leaves every honest transfer that is pending at those nodes without a terminal status, which `TestForwardedBatchOfARevokedKeyGetsItsMarkerAfterTheRotation` forbids.
No money moves. The expected-failure test is `revoked-key-expires-future-id.py`.
