# 1,060 large entries of one member made the export fail forever

**Found by** an independent tester (a model), testing what a faulty member can send.

**How it showed.** Expired acceptances with payloads of 255 KiB got entries. `audit export` timed out, and took the node from 155 to 1,199 MiB.

**Cause.** Reads were bounded by count. The node read 1,000 entries for each 256 KiB that it wrote, and the client refused a page above 256 MiB.

**Fix.** Ledger pages and event streams read at most 4 MiB of payloads beyond one chain block, and follow the count that fits in a step. The exporter and the client's verification of skipped entries read the first 32 MiB of a page, and continue after its last whole entry.

The report suggested that the node end a page early. That was rejected: `/v1/ledger` has no cursor, so a program that adds `limit` to `from` would skip entries without noticing.

The same bound was added later to listings, a peer's request for its entries, the backfill's count, the recount of daily limits, the check of memos during a gap, and the verification of a backup.

**Left.** The entries still cost every disk their size. `restore --fill-gaps` holds the member's entries of 65,536 positions in memory.

**No rule in version 5.** A batch could be invalid if a payload exceeds the largest that its kind can decode. That was not added. A governance action may have 64 KiB and a return's extensions 32 KiB, so large entries would remain possible, the byte quota
already bounds their total, and reads must stay bounded for the entries of version 4.

**Cost.** A large page is cut by closing its connection.

**Test.** `TestLargeEntriesAreReadInBoundedParts`. The reproducer passes. `TestLargeEntriesOfAMemberAreRecoveredAndListedInBoundedParts` and `TestLargeEntriesOfAMemberAreReadFromAChunkInBoundedParts` cover the later bounds.
