# Counter legs and idle connections used up the file descriptors

**Found by** an independent tester (a model), testing the system from outside.

**How it showed.** With a limit of 1,024 descriptors and 512 idle connections, the 501st offer ended the node.

**Cause.** Only the API had a share of the limit. Each offer became a table, Pebble compacted them only at 500, and each database kept up to 1,000 open. A backup opened every file at once, and the peer port held up to 2,560 connections of strangers.

**Fix.** `descriptorlimit` divides the limit among the API, peers, handshakes and databases, and a node refuses to start below 1,024. Pebble compacts at 32 tables. A backup opens a file only to read it, or just before the node renames, removes or overwrites it. Hard links were rejected for that, because a store may be on another file system.

**Cost.** A backup fails if another process replaces a file of the data directory meanwhile. Below 16,000 descriptors the databases keep fewer tables open.

**Tests.** `TestSyncedCommitsOfDisjointKeysDoNotAccumulateTables`, `TestImageHoldsDescriptorsOnlyOfUnlinkedFiles`, `TestSharesLeaveAnEighthToLogs`, and the reproducer.
