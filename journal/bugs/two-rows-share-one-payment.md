# Two rows were reported final for one payment

**Found by** an independent tester (a model), testing payment files.

**Symptom.** An operator copied a paid row's ID from the report into the file. The equal row without an ID then derived that same ID, and both were `final`.

**Cause.** Only stated IDs were compared with each other.

**Fix.** The plan refuses two rows that share the ID of an attempt, of the next attempt, or of the retry after that. The last covers a row that states another's `retry_id` before either was sent.

**Cost.** One hash and two map entries per open row.

**Test.** `TestTwoRowsWithOneIDAreRefused`.
