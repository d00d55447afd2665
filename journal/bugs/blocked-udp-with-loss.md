# Bug: blocked-udp-with-loss (open)

**Cause.** A TCP connection on a long path loses a round trip or more with each lost packet, and starts slowly. [Datagrams with parity](../decisions/network/uplink-trains.md#results) avoid both. Where a firewall blocks UDP, nodes fall back to TCP.
The README had three rows for this. Each case has its own entry, with the attempts to fix it. All figures are for 300 ms between regions.

| Case | Effect on TCP | With datagrams |
|---|---|---|
| [A crashed third, on real packets](crashed-third-with-real-loss.md) | Without BBR, 1% loss can cost over 60 s, with refusals. With BBR, 12 s can be exceeded from 2% on, or at 1% by a first bulk request of 10 MB. | Within the limit |
| [The nearest producer begins to lose 30% of its packets to the other regions](lossy-near-producer-delays-bulk.md) | A first bulk request of 0.6 MB takes 8 to 13 s. | 1.8 to 2.6 s |
| [A lying third at 1% loss, simulated](attack-onset-with-loss.md) | 12 to 26 s in many runs, sometimes with refusals. A crashed third once gave 13 s. That is [worse than with release 0.3.0's rules](../reviews/promise-check-of-version-4.md#review-of-the-changed-fault-tests). | 4 to 8 s |
| [A crashed third at 1% emulated loss, with 2 KB at 5,000/s](../reviews/reproducers-on-version-4.md#failures) | 10 to 22 s, where release 0.3.0 took 6 to 9 s. One run each. | 2.5 to 3.5 s at 2,000/s. Four cores did not carry 5,000/s. |

**Test.** `TestKnownIssuesStillShow/blocked-udp-with-loss` runs the lying third: `boundary-echoed` on 25 nodes, with 3% loss. Its p99 was 19 to 26 s in four seeds, and 4.7 to 6.1 s with datagrams. At first it had 1% loss, but after a later change the first seed that showed the bug was the eighth.
The simulator has no congestion window, so it cannot show the first two. Their Python scripts are in `internal/lab/knownissues/testdata/network` at commit d83c466f. They were not run again for this entry.
