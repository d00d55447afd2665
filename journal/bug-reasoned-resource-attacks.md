# Resource attacks that were only reasoned

**Found by** an independent tester (a model), reading the code. Each was then tried on a devnet with two cores per node, on a loaded machine, for 25 s.

| Attack | Result | Change |
|---|---|---|
| 2,000 concurrent TLS handshakes at the API port, with an RSA key of 4,096 bits | Payments took over 30 s | Fixed: at most 0.6 s |
| 12 members send batch messages of 16 MiB | 646 MiB of live heap; payments within 0.8 s | 277 MiB; payments within 1.4 s |
| 3,000 concurrent handshakes at the peer port | Payments within 0.8 s | None, except its [share of descriptors](bug-offers-exhaust-file-descriptors.md) |
| 500,000 transfers to one creditor, each under a new ephemeral memo key | Payments within 2.3 s | None |
| The vote log in a stall of 90 s | 150 bytes per second | None |
| Equivocations that are budgeted in blocks; a cited invalid block of 8 MiB; pools that colluders shrink | Not measured | None |

**Handshakes.** Every ClientHello caused a signature at once, on as many goroutines as there were connections. Signatures now run in a worker pool with a quarter of the CPU, and each host, or IPv6 /64, has one at a time in its queue. Failed handshakes are logged ten times per second at most. A client that shares the flood's address, as behind a TCP proxy, still waits for a new connection; its open connections are unaffected.

**Frames.** A batch message was decoded whole before the sender's allowance applied, into ten times its size. The node now drops one that exceeds the bytes or operations of a fully grown block, which is twice what a router sends. A global limit on decoding was rejected, since faulty members could fill it and delay honest ones. The resident size was 1.2 GiB before and after, which is the collector's soft limit; only the live heap shows the difference.

**Cost.** The handshakes of one host are signed one at a time.

**Tests.** `TestServerSignsOneHandshakeOfAHostAtATime`, `TestFloodOfHandshakesDelaysAnotherHostByOneTurn`, `TestBatchesThatNoBlockCouldHoldAreDropped`.
