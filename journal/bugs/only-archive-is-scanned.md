# Damage to the history outside the archive stayed unnoticed

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**Symptom.** A damaged record was never served, since each read verifies its checksum. But an old one was found only by a read, perhaps years later, when every backup had the same damage.

**Fix.** One merge depth after a start, and then daily, the node reads the member history, the proofs of its pruned entries, the chain log and the block log at 8 MiB/s. Damage is logged, counted in `lindqvist_archive_failures_total`, and named in the status with its repair.

**Rejected.** Stopping the node, as a read does. A signer would leave the quorum for a record that nobody needs, and an error in the scan itself would stop all nodes on the same day.

**Cost.** Up to 8 MiB/s of reads. A terabyte takes 33 hours. The indexes are not scanned; they hold nothing of their own.

**Tests.** `TestBackgroundScanNamesADamagedFileOfTheState`, `TestScrubFindsDamageInEverySegmentAndIgnoresDeletions`.
