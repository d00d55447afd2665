# An access log for which no payment waits

**Status:** In force.

**Problem.** In a trial as a new user, reading every memo logged nothing, and a backup was logged without token or address. Submissions wait for their own log
records in a queue of 4,096, so a record per request in that queue would let reads delay payments, and displace those records.

| Option | Result (by reasoning; only the last was built) |
|---|---|
| The existing queue. | At 170 bytes per record and a reader of 100 kB/s, a submission's record is behind up to 7 s of output, or is dropped. |
| A file of its own. | Needs a path, rotation and a policy for a full disk, which journald already has. |
| One record per token, route and interval. | Loses which payment was read. |
| **A second queue to standard error, written in chunks of 4 KiB that alternate with the first queue's writes.** | Another record is behind one chunk: 40 ms at 100 kB/s. The existing bound of 2 s of waiting per minute still applies. |

The record is written when the request arrives. One at its end would have the status, but a stream would have none for hours, and none after a crash.
The query is left out, because `reference` is part of a memo.

An overflow drops and counts records. Refusing requests instead would let a log reader stop payments.

**Cost.** `BenchmarkAccessRecord`, three runs on a busy machine: 2.9, 3.0 and 3.1 µs and 433 bytes allocated per record, or 0.5% of a core at 1,600 requests/s.

**Review.** Two defects were found. A wait of 40 ms is below the 50 ms that the bound of 2 s counts, so a reader that the access log saturates delayed every submission without end.
Submissions now skip the wait while access records wait, if their current or previous write has lasted 50 ms. Without the previous one, the start of each write still delayed them, which the test showed under the race detector. And only a metric showed drops, which a restart resets, so the log now states their number.
