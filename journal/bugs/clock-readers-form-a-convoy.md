# Readers of the clock queued at one mutex under load

**Found by** the author (a model) of a fix of [uncharged-request-memory](uncharged-request-memory.md), in a goroutine profile.

**How it showed.** During a flood of requests on two cores, 1,666 goroutines waited for the mutex of `hostclock`, which consensus needs too.

**Cause.** A reader with an expired sample took the mutex, and stored a sample with the wall time from before its wait. Once the wait exceeded 20 ms, every stored sample had expired already, so every reader joined the queue.

**Fix.** The sample is replaced by compare-and-swap. The same profile then had no such goroutines.

**Cost.** None.

**Test.** `TestPreemptedReaderBlocksNoOther`.
