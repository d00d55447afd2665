# A payment had no log record after a blocked reader and a crash

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A transfer of 900,000 USD was final. No record named it, and none counted dropped ones.

**Cause.** A submission stops waiting for a blocked reader, and the queue and its count were only in memory.

**Fix.** Whenever that wait is given up or skipped, the unwritten records go to `unwritten.log` in the data directory. The next start writes them to the log. The file is deleted once the reader has caught up.
That covers every record that a submission, an approval or a token's change waits for. Beyond 16 MiB, the next start logs that records were dropped.

**Rejected.** The token's name in the outbox record. It changes the disk format, and misses counter legs, approvals and tokens.

**Open.** A power loss can lose the file's end, as it can that of the log. The records of reads are not kept.

**Cost.** One unsynced write per outbox write, only while the reader is blocked or slow. A record can appear twice.

**Test.** `TestRecordsThatABlockedOutputLacksAreWrittenAtTheNextStart`.
