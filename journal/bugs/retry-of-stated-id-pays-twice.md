# A late retry of a row with an ID paid what another file had paid

**Found by** an independent tester (a model), testing payment files.

**Symptom.** A rejected row was paid through a small file. Six days later, `--retry-rejected` on the first file paid it again.

**Cause.** "Since the file's first run" came only from the first manifest, which a file with stated IDs lacks.

**Fix.** The first run is the earliest entry of any row. An attempt that waited at a node that was down has only its late expiry or cancellation as an entry, so for those the plan states `since_time`, the expiry less the maximum lifetime.
It omits that field for the last day, which the window covers, so that a node of 0.4.0 still takes the usual request.

**Cost.** A file that grows for months refuses an appended row that equals any payment without an ID since its start, as a file without IDs does.

**Tests.** `TestLateRunOfAFileWithIDsDoesNotPayWhatALaterFilePaid`, `TestLateRetryOfAnExpiredRowCountsPaymentsBeforeItsEntry`.
