# A member history that lost its backfilled end looked complete

Found by an independent tester (a model), testing the archive and recovery. The reproducer is `truncated-history-hides-backfilled-entries`.

**Symptom.** With the last 100 bytes of the history log missing, a node was `ready` without its five transfers, and paid an old ID again.

**Cause.** The start checked that log only by its ledger size, which a backfill record does not raise. The savepoint already had the gap as closed.

**Fix.** The savepoint and the coverage file end with a frame of extents, which earlier releases neither write nor read. It lists the ranges that have left the gaps. The record at the start of each was logged last, so a start looks for exactly those, and exits with the usual step if one is missing. A directory without the frame is checked by comparing the first entry of the history with that of the proof store.

**Rejected.** The log's synced offset does not survive `RepairLog`, which rewrites the log. Opening the gap again would continue without the operator, on a directory of which other files may be just as old.

**Cost.** One index look-up per former gap at a start. The disk format stays 4.

**Left.** In a directory of 0.4.0, the comparison misses a loss in any gap but the earliest.

**Tests.** `TestOpenRefusesFilesFromBeforeTheEndOfABackfill`. The two tests of forged histories now also remove the filled ranges, as a forger would.
