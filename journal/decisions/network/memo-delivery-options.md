# Who receives the memos: filtered blocks against dispersal

**Status:** Partly rejected. It was built as [detached memos](../ledger/detached-memos.md), [subscribers](subscribers.md) and [the archive](../storage/archive.md), with [corrections](../../reviews/version-4-design-review.md). The limit on a core's size in rule 4 was rejected, and rule 16 is not built.

Figures are measured on the benchmark's traffic (M), simulated with the real replica (R), or calculated (C). "Today" is release 0.3.0, to which [the prototype](memo-delivery-options.patch) applies. Simulations use one seed of 10 s on `wan`, without TCP or the archive.

## Recommendation

**Signers and producers, called *holders*, keep receiving whole blocks. Every other node, a *subscriber*, gets each block from one nearby holder, with only its own memos.** A background archive supplies the others. Consensus does not change.

**Holders save nothing, and producers still need 1 Gbit/s.** Slower producers benefit from five producers per slot, but keep two as the default: under attack on `harsh`, five raised the p99 from 3.3 to 4.9 s (R; 50 nodes, two seeds of 20 s).

## Rules

### Encoding (about 700 lines)

1. Kind flag 32 marks a detachable operation. Unflagged operations stay valid and are never filtered.
2. A memo's *descriptor* is its size, first three bytes, SHA-256 and, in a well-formed format 3 or 4, the creditor's key. The size field's lowest bit states whether the envelope or the descriptor follows.
3. Operation hashes, counter legs, embedded operations and execution (`NamesUnlistedKey`, every `len(Memo)`) use only descriptors. Block limits and quotas count whole sizes.
4. A *filtered block* is the *core* (the block with descriptors), compressed once with S2, followed by the envelopes of the recipient's member. The header states the core's size, which bounds decompression. That size may reach a quarter of the block's byte limit, or one maximum batch if larger.

|Bytes per transfer, 400 members (M)|8,000/s|2 KB|50,000/s|
|---|---|---|---|
|Whole, with version 3 envelopes|598|2,246|558|
|Core|120|127|96|
|**Core with S2**|**95**|94|78|
|Columns with zstd, which need another codec|78|80|60|

With 1,000 members, add 7. A shorter hash would let a debtor find two colliding memos.

### Delivery (about 600 lines)

5. Holders accept only whole batches and blocks, on every path. Relays and fetch sources are holders only.
6. A subscriber accepts a block only with the envelope of every operation in which its member is a party. A missing or wrong envelope is the sender's fault, and never makes the block invalid.
7. A subscriber ranks holders by region distance, then by a hash of both indexes. It renews subscriptions every second: for blocks at the first, and for headers at the next two.
8. A holder forwards each block when it stores it, after its own shards. It serves at most four times the mean number of subscriptions, preferring subscribers that rank it highest.
9. The existing fetcher requests a block that a header or certificate reveals. After three consecutive fetched blocks, the subscriber switches to a regional holder that supplied one.

### Role changes (about 400 lines)

10. A node votes, acknowledges and produces only if its components started as a holder. Gaining a role triggers `errRoleChange`. That restart discards unfinalized filtered blocks and their descendants, and refetches them whole.

### Archive (about 800 lines)

11. A *segment* is a file of backfill pages for 2^20 positions, verified against the log root. Its *keepers* are the 20 active members with the lowest SHA-256 of segment number and member index.
12. Every node downloads the segments that it keeps. With `history.archive = "all"`, the default, it then downloads all others; with `"share"`, none. Whole blocks on disk count as a copy.
13. A region's downloading nodes form a binary tree, shuffled per segment. Only its root asks a holder. After 30 s without progress, a node asks keepers, then holders.
14. A node has one request of at most 256 KiB in flight, and none while its link has a queue. Archive lag never affects readiness.
15. Holders and former keepers delete a range only after two thirds of its keepers report holding it. They persist that confirmation.
16. After the ledger parameter `memo_retention` (default: forever), nodes rewrite segments with descriptors and prune whole blocks. The parties keep their copies. This rule can wait for a later release.

With a random third of the members faulty, a segment has no honest keeper with probability 3×10⁻¹⁰. At a mean of 2,000/s, a share grows by 1.8 TB a year, or 0.3 TB without memos, instead of 37 TB (C). `history.retention` prunes filtered blocks. Segments are plain files, like Stellar's archives, so operators can copy them to object storage. XRPL removed its voluntary shards as complex and unfinished.

## Safety and availability

An honest signer fsyncs a whole block and its past before notarizing it. A quorum of 67 therefore includes 34 honest holders of every memo, whatever happens to the producer or the debtor. This also covers voting only on executed blocks. With votes on headers, **an acknowledgment must mean that the whole block is fsynced, and execution must require a quorum of them.**

|Attack|Result|
|---|---|
|A debtor or producer withholds a memo|No honest holder accepts the block, so nobody is credited.|
|A producer codes inconsistently|The body hash fails, as today.|
|A holder omits or alters a memo|The subscriber detects that from the core, and fetches elsewhere. It never commits without its memos.|
|A third of the producers fill their cores|Rule 4 limits that to 14 Mbit/s at the base block size (C). Recommend 50 Mbit/s for subscribers.|
|A debtor encrypts garbage|As today, only an acceptance policy prevents the credit.|

## Costs

Cells are Mbit/s in/out at 400 nodes (C, except as marked). Parentheses give 1,000 nodes where that differs much. One Mbit/s is about 90 packets/s at MTU 1,500 (R). The default archive adds 37, 142 or 221 Mbit/s each way at subscribers, which can wait; a share adds 5% of that.

|Design, role|8,000/s|2 KB|50,000/s|
|---|---|---|---|
|Today, plain member|60/57 (R)|219/219|338/338|
|**Recommended, subscriber**|8/0 (R)|9/0|34/0|
|**Recommended, holder**|61/84 (R) (125)|219/242 (289)|338/438 (651)|
|Either dispersal, plain member|11/9|12/9|50/47|
|Producer dispersal, signer|14/15|17/19|57/59|
|Debtor dispersal, signer|18/15|21/16|63/55|

|Producer's burst, MB (C)|8,000/s|2 KB|50,000/s|
|---|---|---|---|
|Two producers per slot|3.6|13.5|20.9|
|Five|1.4|5.4|8.4|
|Producer dispersal|2.3|7.4|13.0|
|Debtor dispersal|0.6|0.6|2.9|

|p50/p99 in seconds, 400 nodes (R)|Today|Filtered|
|---|---|---|
|Healthy|0.73/1.00|0.73/0.99|
|Plain members on 20 Mbit/s|Run timed out|0.73/1.00|
|A Byzantine third, which serves no subscription|0.86/2.13|0.86/2.69|

|p50/p99, 100 holders (R)|Two per slot|Five per slot|One global relay group|
|---|---|---|---|
|1 Gbit/s|0.73/1.00|0.74/0.93|1.17/1.51|
|300 Mbit/s|0.93/1.46|0.81/1.11|1.19/1.54|
|150 Mbit/s|4.32/13.7|1.45/4.20|2.98/7.23|
|2 KB, 1 Gbit/s|1.24/1.64|0.93/1.27|not run|
|2 KB, 400 Mbit/s|3.63/5.91|2.60/4.07|3.66/5.88|

With fast producers, other signers on 150 Mbit/s give 0.78/1.15 (R).

Hashing and compression cost a holder 0.4 µs more per transfer; dispersal would cost its sender 3.3 µs instead of 1.4 (M).

## Rejected options

- **Producer dispersal** (2,500 more lines). A signer cannot check a shard against memo hashes, so a Byzantine producer can finalize an honest debtor's transfer without its memo. Walrus and Celestia only prove bad coding afterwards. Prevention needs reconstruction by 34 signers before the vote, which restores the bytes and adds a hop. Creditors may need 34 sources, and committee changes need recoding.
- **Debtor dispersal** (3,500 more lines). Each signer gets 1,284 more messages/s (M). Certifying batches adds a round trip and 86,000 signatures/s (C); otherwise one debtor can block an honest producer's block. Its shards can still be garbage.
- **Creditor-only delivery,** like Fabric's private data. An offline creditor blocks payments, or gets them without memos.
- **A rotating subset.** Obtaining 34 acknowledgments needs 67 recipients, and guarantees one honest copy.
- **One global relay group.** The burst falls fivefold, but the second long hop costs 0.4 s (R).
- **One copy per region.** Some region's entry node is Byzantine for 87% of blocks (C).
- **Streaming batches.** Routers send just before the round, so the burst remains.

## Effects, and feature pairs to test

|Filtering with|Required behavior|
|---|---|
|Receipts|They prove the descriptor, and carry the envelope only to disclose it. Upgrade verifiers and signing clients first.|
|Audit, export|Both use descriptors, and work at any node.|
|Backup|It includes own memos and omits the archive, which refills.|
|Snapshots, backfill|Snapshots do not change. Backfill requests filtered pages, under rule 6.|
|Catch-up, partition|A whole region recovers from holders within their serving limits.|
|Secondaries|They subscribe as their member. Promotion, also during a stall, follows rule 10.|
|Search, events, statements|They do not change, also after an index rebuild.|
|Failover to another member|A node without the envelope gives 410, never `is_memo_unreadable`. Repeats compare descriptors.|
|Returns, exchanges, activation|Whole and filtered blocks give equal hashes and outcomes. Fuzz this.|
|Committee replacement, power loss|The simulator asserts that a quorum's honest members have synced every final memo.|
|Pruning, full disk, member removal|With every member on `"share"`, a wiped node recovers all its memos.|
