# Listings omitted backfilled transfers

Found by an independent tester (a model), testing storage. The reproducer is `backfilled-transfers-unlisted`.

**Symptom.** After a snapshot that skipped fewer than 32,768 entries and a complete backfill, a listing had 0 of 10 transfers.

**Cause.** A short gap got no record, so the next one spanned it. A descending read stops at the first record that starts at or before
its page.

**Fix.** `SkipGap` durably gives each gap an empty record. [`RepairLog`](upgrade-and-backfill-lose-entries.md) splits the spanning
records that exist.

**Cost.** That of `RepairLog`.

**Tests.** `TestListingsIncludeBackfilledEntries`.
