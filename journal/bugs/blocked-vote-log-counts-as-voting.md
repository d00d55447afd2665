# A signer whose vote log hung was reported as voting

**Found by** an independent tester (a model), testing a bank's operations.

**How it showed.** With one stuck fsync of `votes/`, all nodes reported no failed signer. Pausing one more signer stalled finality.

**Cause.** The status showed the core's mode, and the core keeps casting votes that wait for the log.

**Fix.** Writes to the vote log and the block log run under the write monitor of the outbox. After 4 s, the status has a warning and the signer state `blocked`, `lindqvist_is_voting` is 0, and the signer reports itself as not voting. The check is made when the status is read, because a full backlog also stops the loop that publishes it.

**Cost.** One timer per log write.

**Test.** `TestEveryNodeNamesASignerWhoseLogIsBlocked`, for both logs. The reproducer passes.
