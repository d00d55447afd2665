# A node that lacks CPU time refuses its member's payments (open)

**Found by** the measurements of release 0.4.0 on separate machines.

**Symptom.** A node that executes more slowly than the network falls behind, and refuses its member's payments while the network is healthy. What it had accepted waits until it has caught up:
in the simulator, a node with half of the needed speed during 30 s of load reported one transfer after 60 s.

**Cause.** A node reports only what it has executed itself. The network follows the quorum, not its slowest node, or one member could slow all.

**Why it is open.** No fix was tried. The refusals are retryable, and the node is outside the conditions of the 12 s, which require the advised hardware.

**Test.** `TestSoleSlowNodeStillCausesRefusalsAndMissesThePromise`, an expected failure.
