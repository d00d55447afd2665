# Coordination does not end on a slow network

**Found by** an independent tester (a model), testing the coordination under packet loss. It is a regression of that fix, and open.

**How it showed.** With 25 producers, 300 ms between regions and no loss, nine nodes paused once for 3 s. The median latency stayed at 3.2 s instead of 1.7 s until the end of the run, and the maximum at 5.3 s instead of 2.4 s. The build before recovers within 5 s.

**Cause,** by reading. A chain block that waits 2.5 s renews the mode for 20 s, and the mode's own longer rounds make blocks wait that long.

**Not fixed.** No fix was tried. The same threshold decides how soon an attack is answered, so a change needs the attack runs again. The coordination stays, because the attacks that it answers delayed transfers by up to 40 s. A higher threshold while coordinating, or leaving the mode with a backoff, are the candidates.

**Test.** The expected-failure script `coordination-never-ends`.
