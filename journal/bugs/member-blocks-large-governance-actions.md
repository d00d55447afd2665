# One member blocks large governance actions (open)

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** While one member keeps the shared bucket of payload bytes empty, an action of 26 kB is rejected. A vote to suspend that member fits in each member's own bucket.

**Why it is open.** An own bucket of 64 KiB would let 133 members stall every node for about 6 s, by the [measured cost](governance-payload-stalls-finality.md) of 43 ms for each. A limit on each member's use of the shared bucket would only raise the number of colluders. Neither was built.

**Test.** `TestOneMemberStillBlocksLargeActions` expects the failure.
