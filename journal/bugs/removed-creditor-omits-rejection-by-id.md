# Bug: removed-creditor-omits-rejection-by-id

**Found by** an independent tester (a model), testing listings. No money moves.

**Symptom.** A removed member's node listed an incoming `AM04` under `status=rejected`, but `GET /v1/transfers?id=` gave an empty page. That listing, and a search by ID with `debtor`, omitted an incoming expired transfer too.

**Cause.** A removed member's ledger never becomes current, so the look-up of another member's unpaid attempt fails for good. Only `resolveRow` replaced it with the last known state; `readID` and `findUnindexedStates` skipped the ID.

**Fix.** All three use `findStateAtRemoval`.

**Cost.** One more index look-up for such an ID, at a removed member only.

**Test.** `TestRemovalOfTheCreditorDoesNotChangeItsListingByID`.
