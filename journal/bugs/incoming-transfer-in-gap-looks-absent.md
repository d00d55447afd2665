# A listing by ID omitted a transfer in a gap

Found by an independent tester (a model), testing storage. The reproducer is `incoming-transfer-in-gap-looks-absent`.

**Symptom.** `GET /v1/transfers?id=` gave an empty page for a final incoming transfer.

**Cause.** It discarded the `PrunedError` of every other debtor.

**Fix.** It gives 410 if an entry with the ID is in a gap, or if a gap precedes the ID index.

**Cost.** During such a gap, the listing also gives 410 for an ID whose transfer is held.

**Tests.** `TestListingByIDOmitsNoTransferInAGap`.
