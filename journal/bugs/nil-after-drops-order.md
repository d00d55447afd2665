# `after` with the nil UUID was ignored

Found by an independent tester (a model), testing the ledger's rules.

**Symptom and cause.** The zero value stands for "no `after`", so the rows paid without an order.

**Fix.** The parameter is refused with 400, on all bulk routes. It costs nothing.

**Test.** `TestNilUUIDIsNeitherANoteNorAPrecedingID`.
