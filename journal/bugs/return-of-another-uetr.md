# A pacs.004 returned a transfer without its OrgnlUETR

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `return-of-another-uetr`.

**Symptom.** It returned the transfer whose `EndToEndId` was that UETR without hyphens.

**Cause.** The index has one key for both, and the UETR was never compared.

**Fix.** A stated `OrgnlUETR` must be the candidate's ID.

**Cost.** None.

**Tests.** `TestReturnTakesNoEndToEndIDForItsUETR`.
