# A test on real packets failed on an overloaded machine

**Found by** a run of CI beside other work, at a load average of up to 190 on 32 cores.

**Symptom.** `TestUnevenScenarioUsesCubicOnRealPackets` had a median of 22 s and ten refusals, at 20 transfers per second.

**Probable cause.** One process forwards every packet, and it lacked CPU time. Release 0.4.0 failed similar runs at that load. The run's logs were not kept, so this is not traced further.
An independent tester (a model) measured 29 to 37 s after a partition through a starved forwarder, against 7 to 8 s for 0.4.0, and under 5 s at the advised link rates. That difference is unexplained.

**Change.** CI runs the three packet tests in a stage of their own. Their limits, workloads and seeds are unchanged.
