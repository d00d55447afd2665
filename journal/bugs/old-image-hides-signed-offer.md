# After a return to an old disk image, the list of signed offers looked complete

**Found by** an independent tester (a model), testing a record of clients.

**Symptom.** The list was empty and had no `incomplete_reason`. The missing offer then debited the member by 900 EUR.

**Cause.** A loss was inferred only from missing files and from `restore`. Only the data directory held the offers.

**Fix.** Each offer is also appended to a log in the tokens directory before its signature is returned, and a start adds the unexpired ones to the outbox. The list is then complete again, also at a node that does not vote.
An old or copied vote log, and an `init` after the start time, mark the list as incomplete too. That covers offers from before the upgrade, and a copy of both directories.

**Rejected.** A watermark for nodes that do not vote. It costs the same write, and could only report the loss.

**Cost.** A second fsync per counter leg. If that write fails, the node logs a warning and signs.

**Tests.** `TestOfferIsListedAfterTheDataDirectoryIsRolledBackOrLost`, `TestCopiesOfExpiredOffersAreDeleted`.
