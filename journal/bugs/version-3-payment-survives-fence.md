# A stolen token's payment from release 0.3.0 paid after the token's fence

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A secondary on 0.3.0 acknowledged the transfer and crashed. It returned, upgraded, after the activation and the revocation, and paid 900,000 USD.

**Cause.** The record has no credential, and execution cannot tell it from a client-signed transfer.

**Fix.** A node that starts on version 3 and finds the member's unattributed credential fenced cancels such records instead of sending them. The client can retry its own under their `retry_id`.

**Open.** A producer that withholds the signed batch can still have it executed within the hour after the activation. So can a node that restarts again before its cancellation is final.
The revocation reports that with its 503. The rules of that hour are frozen, and a later version cannot reach it.

**Cost.** In that case, pending payments that 0.3.0 accepted from any token, and the root token's file rows and other operations of version 3, are rejected with `DS02`.

**Test.** `TestUpgradedNodeCancelsUnattributedTransfersAfterAFence`. The known issue's test still shows the withheld batch.
