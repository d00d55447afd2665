# Bug: lying-third-with-real-loss

**Found by** an independent tester (a model), testing the fixes for latency.

**Symptom.** 10 nodes on real TCP with BBR, 300 ms, 1% loss and 140 transfers/s, of which three run `unreported-large`: 21 to 32 s in five of eight runs, three with refusals. Commit 58f93f6 took 10 to 14 s in four runs and 30 s in one, so it may be a regression. A silent third took 10.9 s.

**Cause.** Not traced. Two slow runs sent three times the traffic, so the quarantine probably does not hold. The suspect is `updateSuspectedProducers`: void reports start coordination, which discards the suspects. The simulator has no slow start or TCP window, and loses no retransmission.

**Open.** No fix was tried. The expected-failure test is `lying-third-with-real-loss.py`.
