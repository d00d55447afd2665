# Bug: oversized-item-stops-bulk

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** One transfer with a memo of 2 MiB kept `SubmitTransfers` from sending the later ones.

**Cause.** The halving of requests gave up at a single item.

**Fix.** The 413 is the result of an item above 16 KiB, which no valid one reaches, and the request size is restored. Making every such 413 a result failed: a payment file must stop when a proxy refuses a valid row, or later rows overtake it.

**Cost.** A proxy that refuses a single valid item still ends the call, with its error.

**Tests.** `TestOversizedItemFailsAlone`.
