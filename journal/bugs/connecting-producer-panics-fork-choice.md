# A producer that connected during a fork choice crashed the node

**Found by** an independent tester (a model), testing upgrades. A signer panicked once in `Core.Advance` within a second of its start, under high load, and the trace was lost. A second tester found this cause by reading the code. It fits that crash, but nothing proves that it is the same.

**Cause.** `FindReady` takes the best block of each round, and relies on the previous round's best block as a candidate. Whether that is usable depends on which producers are connected, and the transport changes that concurrently. If a better-ranked producer connected between two rounds, no candidate remained, and the result was nil. Release 0.4.0 has the same code. The simulator changes connections only between steps.

**Fix.** The previous block stays the best if a round has no candidate. It is the choice that the node would have made an instant earlier.

**Tried.** Over 300 rolling upgrades of young ledgers, with pauses by SIGSTOP, showed no panic. The window is microseconds long unless the thread is preempted.

**Cost.** None.

**Test.** `TestProducerThatConnectsDuringAChoiceLeavesAReadyBlock` panics without the fix.
