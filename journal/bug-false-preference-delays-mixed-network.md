# False preferences delay a network that is partly on 0.2.0

**Found by** an independent tester (a model), testing the coordination under packet loss. It is a regression of that fix, and open.

**How it showed.** Of 25 nodes with 300 ms between regions, 8 ran 0.2.0, 9 were upgraded and 8 ran `false-reports-large`. In three runs the median was 4.6 to 5.4 s and the slowest transfer 9.3 to 19.4 s, against 1.6 to 2.2 s and at most 7.0 s before.

**Cause,** by reading. The liars' preferences complete the majority from which `FindSupported` applies, and only the anchor then has a majority's support. Upgraded signers wait 5 s at every anchor.

**Not fixed.** No fix was tried. Coordinating only on version 3 would end it, but would give upgraded networks of version 2 the attack of 40 s again. Requiring a quorum's preferences needs the attack runs again.

**Test.** `internal/lab/knownissues/testdata/network/false_preference_delays_mixed_network.py` shows it. It is run by hand, because runs of this size with large blocks took up to 22 GB of disk.
