# Bug: slow-consumer-loses-memos

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A consumer that took 4 s for its events moved the stream to another member's node.

**Cause.** The age of the checkpoint was measured in wall time, which includes the consumer's.

**Fix.** The heartbeat monitor counts only the time spent in `Read`.

**Cost.** None.

**Tests.** `TestSlowConsumerStaysAtTheOwnNode`.
