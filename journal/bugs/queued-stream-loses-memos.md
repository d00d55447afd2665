# A stream that waited for a worker failed over, and lost its memos

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A Go client with failover nodes resumed its stream with a backlog, while another token read 80 pages or sent [a message of returns](returns-block-history-reads.md).
It left its own, ready node, and yielded 700 to 2,600 of 4,800 credits without a memo.

**Cause.** A stream sent heartbeats only between steps, and a step waits in the queue of the history workers without a bound. The client takes 4 s of silence for a failure.

**Fix.** A timer sends the heartbeats while a step of final events waits for a worker, and the step keeps its position in the queue.
If a heartbeat is being written at the step's turn, the step is queued again, so that no worker waits for a client.

**Cost.** One timer per step. A client now stays at a node whose queue is long, as long as that node's checkpoint advances. A step of tentative events, which uses the live workers, still waits without heartbeats.

**Test.** `TestStreamThatWaitsForAWorkerSendsHeartbeats`.
