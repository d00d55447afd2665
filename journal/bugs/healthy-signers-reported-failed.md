# Bug: healthy-signers-reported-failed

**Found by** an independent tester (a model), testing the console.

**Symptom.** For seconds after a start or a pause, the status denied a quorum while payments became final.

**Cause.** Reports are sampled and outlive their cause, and a node that was paused blamed its peers for what it had missed.

**Fix.** If a checkpoint of the last three samples refutes the lack of a quorum, the signers that failed by report count as unknown. So do all failures for 7 s after the node's own pause. A signer also reports again when its list of failures changes, and after the first report that follows a pause. The governance guard still uses the unfiltered assessment. `lindqvist_tolerated_signer_failures` is NaN while a signer is unknown; it used to be absent, so this fix first removed it from a node that had just started.

**Cost.** A real loss of the quorum shows as a negative count up to 3 s later. A single signer can still be named for the 1 to 2 s until its next sample.

**Tests.** `TestSummaryOmitsOutdatedFailures`.
