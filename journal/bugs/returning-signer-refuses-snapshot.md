# One signer without snapshots kept a returning quorum stalled

Found by an independent tester (a model), testing the known issues. The reproducer is `returning-signer-refuses-snapshot`.

**Symptom.** A signer returned in a stall, and needed a snapshot that only two of four signers had ever attested.

**Cause.** Signers dropped snapshots and pruned blocks regardless of who else had those snapshots.

**Fix.** A signer keeps the latest snapshot that a quorum has attested beside the newest, and so the blocks after it. It prunes nothing before a quorum has attested one of its snapshots in this run. A start on a full disk does not wait for that.

**Rejected.** The snapshot's hash in a checkpoint needs a protocol version.

**Cost.** Pruning pauses, with a warning, while fewer than a quorum of the signers take snapshots. Faulty signers can cause that while an honest one is down. The reproducer requires the signers to prune in that state, so it has an adapted copy.

**Tests.** `TestSignersKeepWhatFollowsTheLastSnapshotOfAQuorum`.
