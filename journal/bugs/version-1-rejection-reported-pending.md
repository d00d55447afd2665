# Bug: version-1-rejection-reported-pending

**Found by** an independent tester (a model), testing the fixes of ISO 20022 messages. The report was lost, so the trigger was derived from its name and reproduced.

**Symptom.** Protocol version 1 rejected a transaction with a UETR for a lack of funds. After the activation of version 2, a run with `retry_rejected`
reported it as `PDNG`, or got 422, although the rejection had consumed its ID.

**Cause.** A look-up does not show which version rejected a transfer. The plan sent a `retry_of`, and the node's refusal of that replaced the known rejection.

**Fix.** After a refused `retry_of`, the run looks the ID up again. If the named rejection is still its last attempt, that is the result, with the advice to use a new ID.

**Cost.** One look-up per such transaction.

**Test.** `TestStatedIDWhoseRetryOfIsRefusedStaysRejected`.
