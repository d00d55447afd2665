# Bug: oversized-event-blocks-stream

**Found by** an independent tester (a model), testing the clients.

**Symptom.** An event of 84 KB made the client reconnect forever, without an error.

**Cause.** A line was limited to 64 KiB, and the heartbeat of each connection reset the count of failures.

**Fix.** A line may have 4 MiB. A complete message that the own node sends and the client cannot read ends the stream with an error. Only progress, or heartbeats for 1.5 s, reset the count.

**Cost.** None.

**Tests.** `TestStreamDeliversALargeEventAndEndsAtOneThatItCannotRead`.
