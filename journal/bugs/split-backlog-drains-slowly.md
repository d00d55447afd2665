# A split's backlog drained on a timer

Found by an independent tester (a model), testing under stress. The reproducer is `split-backlog-drains-slowly`.

**Symptom.** With the stall refusal off on `harsh`, a tenth of a 10-minute split's backlog was pending 150 s after the heal, on idle nodes.

**Cause.** Resends and expiry markers advanced at 1.6 s divided by the age of the last checkpoint. On `harsh`, 1.2 s of that age is distance.

**Fix.** The age no longer includes four times the median one-way delay to the producers beyond 100 ms. An idle `harsh` thus drains as fast as `wan`,
and a shortage of any resource still slows it. Packet loss still does too.

**Tests.** `TestDistanceAloneDoesNotSlowTheOldBranch`.
