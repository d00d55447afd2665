# The console gave an old row the time of the click

**Found by** an independent tester (a model), testing the console.

**How it showed.** At a paused node, a clicked row was said to be from that moment.

**Cause.** Showing a row stamped the current time.

**Fix.** A row keeps the time at which the node gave it.

**Test.** `TestRowKeepsTheTimeAtWhichTheNodeGaveIt`.
