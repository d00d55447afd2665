# Coordination does not end on a slow network

**Found by** an independent tester (a model), testing the coordination under packet loss. It is a regression of that fix.

**How it showed.** With 25 producers, 300 ms between regions and no loss, nine nodes paused once for 3 s. The median latency stayed at 3.2 s instead of 1.7 s until the end of the run, and the maximum at 5.3 s instead of 2.4 s. The build before recovers within 5 s.

**Causes.** The simulator showed two. A chain block that waits 2.5 s renewed the mode for 20 s, and the mode's own longer rounds make blocks wait that long.
And a signer that left the mode did not say so. The others waited up to 2 s for its last preference to change, and that lag started the mode again.

**Fix.** While the longer rounds apply, a lag needs 2 s more. A signer that leaves sends every other one an inventory without a preference.
With only the first change, four of four simulated runs still coordinated 40 s after the pause. With both, six of six were back at a p99 of 2.0 s after 30 s. The tester's script on real nodes had a median of 1.6 s before the pause and 1.7 s after it.

**Cost.** An attack that the coordination contains no longer keeps it on, so its onset can recur every 25 s. With 30 nodes and no loss, twelve runs of 60 s had at most 10.9 s.

**Test.** `TestCoordinationEndsAfterAPause`.
