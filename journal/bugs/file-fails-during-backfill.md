# A file failed at once during a short backfill

**Found by** an independent tester (a model), testing the clients and connectors, as a lead.

**Symptom.** At a node with a gap that closed within seconds, `transfer --file` sent nothing and failed.

**Cause.** The command repeated its plan after a 503, but not after a look-up that the gap had refused with 410.

**Fix.** It repeats the plan after both, until `--timeout`.

**Cost.** At a gap that never closes, the command fails only after that timeout.

**Test.** `TestFileWaitsForTheBackfillOfItsNode`.
