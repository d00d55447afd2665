# The runbook's wait after a revocation did not end in protocol version 1

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** "Stopping a thief's pending payments" allowed a new payment key only once `lindqvist_outbox_operations` was 0. In version 1 it stayed above 0, so the member could not pay again.

**Cause.** In that version only the payment key can sign an expiry marker.

**Fix.** The step also ends once ledger time is `max_lifetime_ms` past the revocation. No operation that a node accepted before the revocation expires later.

**Test.** No code changed, so there is no Go test. A script followed the new step on real processes, twice in version 1 and once in version 3: the held transfer expired, and a new one was final.
