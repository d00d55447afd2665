# A copy of an old epochs file counted as recent

A review (by a model) of [an earlier fix](quorum-returns-but-snapshot-is-refused.md) found it by reading. It was shown on the configuration loader, not on a cluster.

**Symptom.** A recent `epochs_file` lets a returning signer take a snapshot that fewer than a quorum have attested. Any copy or new mount made an old file recent, so that
retired keys, one fewer than a quorum, could have given that signer false balances.

**Cause.** The file's age was its modification time.

**Fix.** The file counts as recent only if the operator states the time of its export as `epochs_file_time`. A time inside the file was rejected: release 0.2.0 refuses
unknown fields, and the waiver exists for networks that still have such nodes.

**Cost.** One more line of configuration in that step of the runbook.

**Test.** `TestEpochsFileIsRecentOnlyByItsStatedTime`.
