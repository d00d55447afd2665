# Release 0.2.0 and a later one retry a row under different IDs

Found by an independent tester (a model), testing the fixes of payment files. The reproducer is `retry-across-releases-pays-twice`.

**Status.** Open.

**Symptom.** A primary on 0.2.0 acknowledged the retry of a row that lacked funds, and failed before a peer had it. The upgraded secondary retried the row too. The primary returned, and both attempts were final.

**Cause.** The fix of `two-retry-paths-pay-twice` retries under the same ID with `retry_of`, and 0.2.0 under the next derived ID. The ledger has no link between them, so only a look-up that already sees one prevents the other.

**Considered, not built.**

- Undo that fix. The older bug is worse: it needs no fault and no concurrency, follows the documents, and lasts. This one needs two releases at one member and two retries in transit.
- Use the next ID if 0.2.0 made the first attempt. That restores the older bug for those rows, needs a new mark in the label, and still pays twice if 0.2.0 retries a row that a later release started.
- Use the next ID, and refuse a manual `retry_of` at the node. The next ID cannot be computed from the rejected one.
- Consume the rejected ID with a `retry_of` attempt that is certain to be rejected, and then use the next ID. That closes both paths, but puts a transfer that nobody ordered on the ledger, through limits and approvals.

**What a fix needs.** A protocol rule by which an operation consumes a predecessor under another ID. The retry could then have the ID of 0.2.0.

**Until then.** docs/payment-files.md has the upgrade rule. A later run of the command fails and names both IDs; a pacs.002 over HTTP names only the first.

**Expected failure.** `TestKnownIssuesStillShow` runs the script `retry-across-releases-pays-twice.py` of `internal/lab/knownissues`.
