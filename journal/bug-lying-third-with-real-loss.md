# Bug: lying-third-with-real-loss

**Found by** an independent tester (a model), testing the fixes for latency.

**Symptom.** 10 nodes on real TCP with BBR, 300 ms, 1% loss and 140 transfers/s, of which three run `unreported-large`: 21 to 32 s in five of eight runs, three with refusals. Commit 58f93f6 took 10 to 14 s in four runs and 30 s in one, so it may be a regression. A silent third took 10.9 s.

**Cause.** Traces of each node's blocks, reports and late producers showed four steps.

1. Until a node detects the loss, which took 4 to 12 s, Δ is 350 ms, and one retransmission looks like withholding. In a region of two producers, one such report makes an honest producer suspected for 16 s.
2. Honest suspects displace an attacker from the three late producers. Six suspects void the reports and start the coordination, which discards the suspects and fetches the listed 2 MiB blocks.
3. Honest producers cite a withheld oversized block once it is ten rounds old and its producer is not quarantined. A node without a current inventory does not count as lacking it.
4. The victim region needs about 4 s per fetch, and honest blocks then reach it 4 to 12 s late. Every certificate needs that region.

Small networks coordinate only since 58f93f6, so the second half of step 2 is new. One run took 17 s with refusals without coordination, so undoing that would not suffice.

**Attempts.** The slowest transfer of each run, with tracing and three runs at once on 8 cores. In the runs marked †, the forwarder lacked CPU time, so the script gives no verdict.

| Build | Slowest transfer, s |
|---|---|
| Before | 5.3, 10.4, 17.0, 29.6 †, 34.5 †, 40.9 † |
| Every oversized block waits until a quorum of the voters list it, for up to 8 s without loss or a quarantine | 6.6, 7.7, 9.4, 26.9 †, 34.2 †, 35.6 † |
| Only those of quarantined producers and non-voting signers wait, without a timeout. Suspected non-voting signers rank first, and do not count toward voiding. | 4.9 to 8.3 in nine runs, without refusals |

**Open.** The last attempt is not in the product. It fails `TestFewProducersCoordinateWhileTheRegionsReportsAreVoid` with a p99 of 13.9 s in seed 0 of `false-region-voting-large`,
and passes the rest of the simulator's full tier. That failure was not traced. The expected-failure test is `lying-third-with-real-loss.py`.
