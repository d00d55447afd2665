# A slow reader of the node's log delayed every submission

A lead from a model's review of the fixes. It was shown in a Go test only.

**Symptom.** With an output that takes 300 ms per write, 100 writes of the outbox waited 30 s.

**Cause.** Each write first waits for the log record that names its token. Only a single wait of over a second suspended that.

**Fix.** Waits of 50 ms or more now add up, and one second of them within a minute suspends the waiting for a minute.

**Cost.** During that minute, a crash can lose the record of a stored operation, as it already could with a blocked reader.

**Test.** `TestSlowLogReaderDelaysSyncsOnlyByTheirBudget`.
