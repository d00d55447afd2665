# A note could have the nil UUID

Found by an independent tester (a model), testing a cooperative's life cycle.

**Symptom and cause.** `BuildNote` skipped the check that every other builder makes, so a note became final under the nil UUID.

**Fix.** It makes that check, and the request gets 422 with `CH21`. It costs nothing.

**Test.** `TestNilUUIDIsNeitherANoteNorAPrecedingID`.
