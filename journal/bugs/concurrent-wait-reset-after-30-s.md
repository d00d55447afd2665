# A waiting concurrent request was reset after 30 s

**Found by** an independent tester (a model), testing the system from outside.

**How it showed.** Over HTTP/2, the last result of a `/concurrent` request was lost if the one before it had filled a chunk.

**Cause.** The write of a full chunk left its deadline set and its end unflushed, and HTTP/2 resets a stream at its deadline even if no write is pending.

**Fix.** Every stream clears the deadline after each write, and a group of results is flushed whenever anything was written.

**Cost.** None known.

**Tests.** `TestStreamHasNoWriteDeadlineBetweenWrites`. The reproducer gets all 30 results.
