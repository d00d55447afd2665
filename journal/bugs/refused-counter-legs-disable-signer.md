# Refused counter legs made a healthy external signer count as unavailable

**Found by** an independent tester (a model), testing access control.

**Symptom.** Bursts of 800 forbidden counter legs filled the agent's connection backlog, and the root token's payments got 503.

**Cause.** The node signed before it applied the token's limits, with no bound on concurrent requests.

**Fix.** The limits and the approval are checked before the signer is used, without a charge, and again with the charge afterwards. At most four counter legs use the signer at once, and one that waits 2 s gets 429.

**Rejected.** Charging before the signature would let the repeats during an outage of the signer use up the daily limit.

**Cost.** A signer that takes 50 ms signs 80 counter legs per second.

**Test.** `TestOnlyAFewPermittedCounterLegsReachTheSigner`.
