# Unread ledger pages take a node to its heap limit (open)

**Found by** an independent tester (a model), testing the limits on requests.

**How it showed.** 600 unread requests for 10,000 entries with memos of 2 KB raised the peak resident size from 177 to 1,178 MiB. Release 0.4.0 reached 1,106 and release 0.3.0 657, in one run each on a shared machine.

**Cause,** from the code. A waiting page holds one step's output of 256 KiB, and at most 128 pages are admitted. But each step decodes its blocks again, and the collector's goal is two seconds of allocation, up to its limit of 1,200 MiB.

**Tried.** Steps of 112 KiB decode more often, and gave 1,161 MiB.

A later run on an overloaded machine, where the node allocates more slowly, grew from 185 to 553 MiB. A cap on the collector's goal would apply to payments at the full load too, and was not tried.
The heap limit keeps this case alone below 2 GiB.

**Open.** Keeping decoded entries between steps is what an unread page once pinned, and a shared cache of blocks helps only readers of the same positions.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/unread-ledger-pages-double-memory`.
