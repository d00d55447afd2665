# A paid file was paid again once every row had an ID

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `ids-added-pays-twice`.

**Symptom.** The same file, exported again with its `id` column filled, paid every row a second time under the same reference.

**Cause.** The reference was only looked up if a row lacked an ID.

**Fix.** A file that would send a new stated ID is refused if its reference has paid rows without one. It passes if the new IDs are the reference's own derived ones, or if the `EndToEndId`s show that the paid transactions are others. The first version lacked that second exception, and refused a gateway that reuses a reference for unrelated messages, as the reproducer `group-rejection-of-paid-message` does. The reverse, deleting the IDs of a paid file, leaves no trace of the reference and is not detected.

**Cost.** One or two requests for a file with IDs and a reference.

**Tests.** `TestPaidFileWithAddedIDsSendsNothing`, `TestReferenceRefusesOnlyItsOwnTransactionsWithAddedUETRs`.
