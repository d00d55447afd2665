# Bug: retry-repeats-after-expired-retry

**Found by** an independent tester (a model), testing a record of clients' requests under faults, on commit b4dc4b0.

**Symptom.** A repeated message with `retry_rejected` retries again, and can pay, if its own retry expired and another message has retried since. The cause was not traced.

**Open.** No fix was tried. The expected-failure test is `retry-repeats-after-expired-retry.py`.
