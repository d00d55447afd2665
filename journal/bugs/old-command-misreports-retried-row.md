# The command of 0.3.0 reported a paid row as rejected

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A row was rejected and paid by a retry. The command of 0.3.0 reported the rejection and advised a new ID, which paid twice.

**Cause.** That command knows no `retry_id`.

**Fix.** Its look-up of a row that has a retry gets 409 with the upgrade step. It names itself nowhere, so the node takes a request without `Lindqvist-Explicit-Checks` for it if it lists IDs without `include_operations`,
or has Go's default `User-Agent`. Refusing every look-up without the header would have broken `curl` for each retried row.

**Cost.** Other clients of those two forms must send the header for retried rows of files. A proxy that rewrites the `User-Agent` hides a command that uses only single look-ups.

**Test.** `TestReleasedCommandDoesNotReportARetriedRowAsRejected`, with the three released executables.

The rule for lists was later [narrowed](known-ids-refuse-other-clients.md).
