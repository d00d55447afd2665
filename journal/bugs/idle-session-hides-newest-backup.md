# One idle connection made the signers finalize below the newest backup

Found by an independent tester (a model), testing the fixes of storage and recovery.

**Symptom.** As in [the rotated identity](rotated-identity-backup-is-forked.md), a new transfer was final at position 20 beside a running node with 31 entries. A client without a member's key kept one proof session open at each signer.

**Cause.** A signer served one session at a time, for up to 10 s. By the code, false proofs could also keep its queue of one proof full.

**Fix.** Sessions are concurrent. Their frames share 16 MiB, from which the oldest is evicted. A proof enters the queue only if its first certificate ends the last verified epoch.

**Cost.** A syncing signer verifies one certificate per session.

**Left.** A flood that exhausts the handshake limit still keeps the proof out.

**Tests.** `TestIdleProofSessionBlocksNoOther`, `TestFalseProofOfEpochsDisplacesNoValidOne`.
