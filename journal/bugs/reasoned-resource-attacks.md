# Resource attacks that were only reasoned

**Found by** an independent tester (a model), reading the code. Each was then tried on a devnet with two cores per node, on a loaded machine, for 25 s.

| Attack | Result | Change |
|---|---|---|
| 2,000 concurrent TLS handshakes at the API port, with an RSA key of 4,096 bits | Payments took over 30 s | Fixed: at most 0.6 s |
| 12 members send batch messages of 16 MiB | 646 MiB of live heap; payments within 0.8 s | 277 MiB; payments within 1.4 s |
| 3,000 concurrent handshakes at the peer port | Payments within 0.8 s | None, except its [share of descriptors](offers-exhaust-file-descriptors.md) |
| 500,000 transfers to one creditor, each under a new ephemeral memo key | Payments within 2.3 s | None |
| The vote log in a stall of 90 s | 150 bytes per second | None |

**Handshakes.** Every ClientHello caused a signature at once, on as many goroutines as there were connections. Signatures now run in a worker pool with a quarter of the CPU, and each host, or IPv6 /64, has one at a time in its queue. Failed handshakes are logged ten times per second at most. A client that shares the flood's address, as behind a TCP proxy, still waits for a new connection; its open connections are unaffected.

**Frames.** A batch message was decoded whole before the sender's allowance applied, into ten times its size. The node now drops one that exceeds the bytes or operations of a fully grown block, which is twice what a router sends. A global limit on decoding was rejected, since faulty members could fill it and delay honest ones. The resident size was 1.2 GiB before and after, which is the collector's soft limit; only the live heap shows the difference.

**Cost.** The handshakes of one host are signed one at a time.

**Tests.** `TestServerSignsOneHandshakeOfAHostAtATime`, `TestFloodOfHandshakesDelaysAnotherHostByOneTurn`, `TestBatchesThatNoBlockCouldHoldAreDropped`.

## Shrunken pools

[The figures](../decisions/ledger/ledger-quotas.md#colluding-members) are those of `TestTenColludingMembersLeaveRoomForAPayrollFile`. Even if all 400 members take what they can, each keeps its guarantee
of 655 reservations and 6,331 accounts: `TestAnyNumberOfColludingMembersLeavesTheOthersTheirGuarantee`. No promise is broken.

## Cited blocks

These ran in the simulator only, on version 3, with 30 members and 8,000 transfers/s, for 30 s. Each block of 4 of the 15 producers cites new equivocations of one of them, which they serve without any limit.
The figures are the ranges over the seeds, in seconds, before the fixes below.

| Cited in each block | Seeds | p99, `wan` | Slowest, `wan` | p99, `harsh` | Slowest, `harsh` |
|---|---|---|---|---|---|
| Nothing | 1 | 1.1 | 1.3 | 2.3 | 2.8 |
| 48 valid blocks of 2 MiB | 4 | 4.0 to 4.9 | 6.0 to 7.0 | 5.4 to 6.2 | 6.9 to 8.9 |
| 1 valid block of 2 MiB | 4 | 6.1 to 7.5 | 9.0 to **12.3** | 6.4 to 7.5 | 9.0 to **13.6** |
| 120 blocks of 8 MiB with a forged batch | 1 | 2.7 | 4.2 | 4.1 | 5.6 |
| 4 blocks of 8 MiB, above the limit that their past gives | 1 | 6.1 | 10.5 | 6.6 | 9.1 |
| 120 such blocks | 6 | 7.2 to 11.7 | 9.3 to **16.6** | 8.0 to 10.9 | 11.2 to **20.1** |

Three of the last row's twelve runs had refusals, at most 18. In one, a node was still 15 s behind 30 s after the load's end, while the attack continued. No safety check failed. The latency otherwise
falls again within 10 to 30 s.

| Tried against the last row | Slowest |
|---|---|
| An import costs one more unit per 256 KiB | 12.4 to 16.0. A block is downloaded before its charge, and a refused one is requested again. |
| Honest nodes do not serve blocks of 8 MiB | 12.9 to 15.5 |
| No further parent is fetched once one is invalid | 11.3 to 35.8 |
| The simulator charges no execution for these blocks | 12.0 to 16.1 |

Refusing large equivocations was not tried: which block of a slot is the equivocation differs between nodes, so an honest block could become unacceptable.

### Causes

The quarantine does apply, 6 to 12 s after the attack's start. Both delays begin before it.

**One valid block.** Finality never lagged by more than about 2 s, and no queue was long. Every node accepts the citing block, but the citation quota keeps most producers from merging it.
A producer's queue refuses a batch for 3 to 6 s after any accepted block has included it. So honest producers dropped the router's resends. The router counted that as their omission, avoided
them, and chose a Byzantine producer again. This is no effect of the cost model.

**Oversized blocks.** A node requested 16 unknown parents per citing block at once, each as a body and as a header, and the attacker answers both with 8 MiB. That queued 2 to 4 s of
verification before the votes. Requests then timed out in that queue and were repeated. The simulator verifies all peers' frames in one queue on one core, which may overstate this;
it was not run on real nodes.

### Fixes

- A block does not mark its batches as included if a known equivocator's block is in its chain above the anchor, or merged by that chain.
- A root has 4 concurrent searches instead of 16, and 2 while an equivocator is known. The first requests precede any evidence, so runs without the first limit still took up to 15.5 s.

These seeds were not used to choose the fixes. No run had a refusal.

| Cited in each block | Seeds, `wan` | Slowest, `wan` | Seeds, `harsh` | Slowest, `harsh` |
|---|---|---|---|---|
| 1 valid block of 2 MiB | 12 | 3.9 to 6.3 | 20 | 6.5 to 11.0 |
| 4 oversized blocks | 8 | 6.0 to 11.8 | 16 | 7.3 to **12.0** |
| 16 oversized blocks (before: up to 40.3 on `wan`, 17.3 on `harsh`) | | | 16 | 7.4 to 11.6 |
| 120 oversized blocks | 12 | 6.8 to 9.1 | 28 | 7.4 to **12.2** |

| Also tried against 120 oversized blocks | Slowest |
|---|---|
| No requests for 10 s for a peer that has imported over 4 MiB of equivocations | 8.8 to 24.8. Equivocators could also have an honest peer charged. |
| No requests for a peer that has cited an equivocator's invalid block | 9.6 to 35.4 alone, and 6.8 to 15.7 with the fixes |
| One search per root while an equivocator is known | 6.7 to 11.0 in 8 runs, which is within the noise |

**Cost.** A resend of a batch in such a block may become a duplicate, which execution skips. A block with more than four unknown parents may take more round trips to complete.

**Tests.** `TestBlockThatDependsOnAnEquivocatorDoesNotPreventAResend`, `TestRootRequestsFewBodiesOfUnknownSizeAtOnce`, `TestOneCitedEquivocationPerBlockDelaysNoTransferBeyondTheLimit`,
`TestCitedOversizedBlocksDelayNoTransferBeyondTheLimit`, `TestManyCitedEquivocationsDelayNoTransferBeyondTheLimit`, `TestCitedBlocksWithAForgedBatchDelayNoTransferBeyondTheLimit`.

**Open.** Oversized blocks on `harsh` leave no margin. The expected-failure script runs the seed with 12.2 s, `TestCitedOversizedBlocksKeepTheLatencyLimitOnTheHarshNetwork`.
A block that is accepted but stays unmerged for another reason than an equivocation still makes producers refuse resends for 3 to 6 s. That was read in the code, and not measured.
