# Bug: pruning-test-lists-deleted-table

**Found by** the race stage of `.ci/run`, once.

**Symptom.** `TestPruningKeepsOwnEntriesAcrossPowerLoss` failed with `stat /data/state/archive/000015.sst: file does not exist`.

**Cause.** The test listed every file of an open store, while Pebble deleted an obsolete table in the background.

**Fix.** The assertion concerns one segment of the chain log, so the test lists only that directory.
