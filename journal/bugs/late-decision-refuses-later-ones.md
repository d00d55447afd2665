# One late decision refused the rest of its request

Found by an independent tester (a model), testing the ledger. The reproducer is `late-decision-refuses-later-ones`.

**Symptom.** On an overloaded node, every item after a late acceptance got 429.

**Cause.** A row's refusal became that of all later rows, a rule meant for the order of payments.

**Fix.** It is carried only in an ordered request, and never to the decision of an open reservation. A client-signed batch of decisions is exempt if one of them is. A batch that is held back by an undetermined operation now gets that retryable error, not `batch_refused`.

**Cost.** None.

**Tests.** `TestLateDecisionFailsAloneOnAnOverloadedNode`.
