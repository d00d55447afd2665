# Ordinary packets on separate machines

## Question

Release 0.3.0 refused 7% of the transfers with 400 nodes on 200 machines at an MTU of 1,500, and had a median of 3.1 s. One machine of 32 cores carries only
40 nodes at 8,000/s, so it cannot show large regions, where blocks travel as shards, or the fan-out of a producer among 100 signers.

1. How much of that failure is the test network's, whose tunnels cost CPU time for each packet? Two machines answer that.
2. Does the release already fail with only the 100 signers and producers, and does this build? That needs 50 machines.
3. Only if they pass: do 300 further members change the result?
