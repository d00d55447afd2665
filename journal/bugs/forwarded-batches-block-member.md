# Forwarded batches under a random key stopped a member's payments

**Found by** an independent tester (a model), testing by review of the code.

**How it showed.** A member without a role sent 20 batches per second that repeated a paid ID with other memos. The target's payments took over 60 s.

**Cause.** The node checked the key only after it had looked up every operation and compared its memo, under the outbox's mutex and for up to 128,000 operations per commit. All peers shared one queue.

**Fix.** A batch is queued only if its key has or recently had authority. A peer can still replay genuine batches, so the senders share the queue in turn, and a commit takes 2,000 operations. In `POST /v1/batches`, an operation without authority that differs from the stored one is refused without a comparison, and no longer changes a pending record.

**Cost.** A node adopts at most 2,000 forwarded attempts per commit.

**Tests.** `TestBatchWithoutAuthorityIsNotQueued`, `TestBatchWithoutAuthorityLeavesAPendingAttemptAlone`, `TestReplayingPeerNeitherFillsACommitNorDisplacesAnotherPeer`, and the reproducer.
