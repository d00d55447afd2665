# Bug: lagging-node-pays-file-twice

**Found by** an independent tester (a model), testing a record of clients' requests. **Promises:** G4, G6, G21. Money moved.

**Symptom.** A file was final at the primary. At a secondary with 0.8 s of link delay, it paid again with IDs added, with a mistyped reference, or without its UETR.

**Cause.** Those checks look for payments under other IDs, which the ledger's duplicate check cannot detect. They accepted any current checkpoint, which can be 12 s old.

**Fix.** At a member with a secondary node, a plan that would send a transfer under a reference [waits for a checkpoint after its request](bug-lagging-node-returns-earlier-payment.md), and is built again.
The second plan starts by waiting for the same ledger time, since a failover can have selected a node that lags.

**Cost.** Such a file is planned twice. It waits also with `--no-wait` or `--dry-run`, and in a stall it is not stored: a message gets a retryable 503. On five local nodes of a shared machine, three rows took 0.4 to 1.3 s before
and 0.5 to 0.8 s after the change. With the member's other node down they took 0.3 to 1.6 s and 0.6 to 1.5 s (eight runs each). A member with one node, a file without a reference and a repeat that sends nothing do not wait.

**Limits.** The checks still miss a first run that is [pending](bug-pending-file-variant-pays-twice.md) or [waiting](bug-waiting-file-variant-pays-twice.md), and by reasoning a failover to a lagging node in the middle of the second plan.

**Test.** `TestLaggingNodeDoesNotPayAFileUnderOtherIDs`. The reproducer pays each row once. The ledgers of the revision tests now produce empty blocks, as a real one does.
