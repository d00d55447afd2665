# Resource attacks that were only reasoned

**Found by** an independent tester (a model), reading the code. Each was then tried on a devnet with two cores per node, on a loaded machine, for 25 s.

| Attack | Result | Change |
|---|---|---|
| 2,000 concurrent TLS handshakes at the API port, with an RSA key of 4,096 bits | Payments took over 30 s | Fixed: at most 0.6 s |
| 12 members send batch messages of 16 MiB | 646 MiB of live heap; payments within 0.8 s | 277 MiB; payments within 1.4 s |
| 3,000 concurrent handshakes at the peer port | Payments within 0.8 s | None, except its [share of descriptors](bug-offers-exhaust-file-descriptors.md) |
| 500,000 transfers to one creditor, each under a new ephemeral memo key | Payments within 2.3 s | None |
| The vote log in a stall of 90 s | 150 bytes per second | None |

**Handshakes.** Every ClientHello caused a signature at once, on as many goroutines as there were connections. Signatures now run in a worker pool with a quarter of the CPU, and each host, or IPv6 /64, has one at a time in its queue. Failed handshakes are logged ten times per second at most. A client that shares the flood's address, as behind a TCP proxy, still waits for a new connection; its open connections are unaffected.

**Frames.** A batch message was decoded whole before the sender's allowance applied, into ten times its size. The node now drops one that exceeds the bytes or operations of a fully grown block, which is twice what a router sends. A global limit on decoding was rejected, since faulty members could fill it and delay honest ones. The resident size was 1.2 GiB before and after, which is the collector's soft limit; only the live heap shows the difference.

**Cost.** The handshakes of one host are signed one at a time.

**Tests.** `TestServerSignsOneHandshakeOfAHostAtATime`, `TestFloodOfHandshakesDelaysAnotherHostByOneTurn`, `TestBatchesThatNoBlockCouldHoldAreDropped`.

## Shrunken pools

[The figures](ledger-quotas.md#colluding-members) are those of `TestTenColludingMembersLeaveRoomForAPayrollFile`. Even if all 400 members take what they can, each keeps its guarantee
of 655 reservations and 6,331 accounts: `TestAnyNumberOfColludingMembersLeavesTheOthersTheirGuarantee`. No promise is broken.

## Cited blocks

These ran in the simulator only, on version 3, with 30 members and 8,000 transfers/s, for 30 s. Each block of 5 of the 15 producers cites new equivocations of one of them, which they serve without any limit.
The figures are the ranges over the seeds, in seconds.

| Cited in each block | Seeds | p99, `wan` | Slowest, `wan` | p99, `harsh` | Slowest, `harsh` |
|---|---|---|---|---|---|
| Nothing | 1 | 1.1 | 1.3 | 2.3 | 2.8 |
| 48 valid blocks of 2 MiB | 4 | 4.0 to 4.9 | 6.0 to 7.0 | 5.4 to 6.2 | 6.9 to 8.9 |
| 1 valid block of 2 MiB | 4 | 6.1 to 7.5 | 9.0 to **12.3** | 6.4 to 7.5 | 9.0 to **13.6** |
| 120 blocks of 8 MiB with a forged batch | 1 | 2.7 | 4.2 | 4.1 | 5.6 |
| 4 blocks of 8 MiB, above the limit that their past gives | 1 | 6.1 | 10.5 | 6.6 | 9.1 |
| 120 such blocks | 6 | 7.2 to 11.7 | 9.3 to **16.6** | 8.0 to 10.9 | 11.2 to **20.1** |

Three of the last row's twelve runs had refusals, at most 18. In one, a node was still 15 s behind 30 s after the load's end, while the attack continued. No safety check failed. The latency otherwise
falls again within 10 to 30 s. Most of it passes before a transfer is in the block that gives it its position. The causes were not traced further. The simulator verifies all peers' frames in one queue on
one core, which may overstate the last row.

| Tried against the last row | Slowest |
|---|---|
| An import costs one more unit per 256 KiB | 12.4 to 16.0. A block is downloaded before its charge, and a refused one is requested again. |
| Honest nodes do not serve blocks of 8 MiB | 12.9 to 15.5 |
| No further parent is fetched once one is invalid | 11.3 to 35.8 |
| The simulator charges no execution for these blocks | 12.0 to 16.1 |

Refusing large equivocations was not tried: which block of a slot is the equivocation differs between nodes, so an honest block could become unacceptable.

**Open.** The expected-failure script runs `TestCitedOversizedBlocksDelayNoTransferBeyondTheLimit`. `TestManyCitedEquivocationsDelayNoTransferBeyondTheLimit` and
`TestCitedBlocksWithAForgedBatchDelayNoTransferBeyondTheLimit` hold the second and fourth rows.
