# Bug: reserved-transfer-blocks-bulk-remainder

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A split bulk call sent no further part while one transfer awaited its creditor.

**Cause.** Each part waited with the caller's options.

**Fix.** Parts wait until `reserved`, and the call waits for decisions after the last part. A `pending` part still holds back the next, which keeps the order of the debits.

**Cost.** One more request if a transfer is reserved.

**Tests.** `TestReservedTransferDoesNotHoldBackLaterParts`.
