# A missing first segment of the member history went unnoticed

Found by an independent tester (a model), testing storage. The reproducer is `missing-history-segment-pays-twice`.

**Symptom.** Without `state/history.v2/log/0000000001.log` the node was `ready`, wrote an expiry marker for a paid ID, and paid its
retry.

**Cause.** A record log takes any lowest segment for the result of pruning, although nothing prunes this one.

**Fix.** The history refuses to open without its first segment, and the node names the file and the step.

**Cost.** None. A payment that was already made twice stays so.

**Tests.** `TestOpenReportsAMissingFirstSegment`.
