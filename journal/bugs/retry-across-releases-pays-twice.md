# Release 0.2.0 and a later one retry a row under different IDs

Found by an independent tester (a model), testing the fixes of payment files. The reproducer is `retry-across-releases-pays-twice`.

**Symptom.** A primary on 0.2.0 acknowledged the retry of a row that lacked funds, and failed before a peer had it. The upgraded secondary retried the row too. The primary returned, and both attempts were final.

**Cause.** The first fix of `two-retry-paths-pay-twice` retried under the same ID with `retry_of`, and 0.2.0 under the next derived ID. The ledger has no link between them, so only a look-up that already saw one prevented the other.

**Fix.** A retry must exclude both the retry of 0.2.0 and a manual `retry_of`. So it has the ID of the former, and leaves only once a *tombstone* has consumed the predecessor of the latter: an attempt under the rejected ID, of one minor unit, from and to the member's nonexistent account `retried-as-NEXT_ID`. That needs no protocol rule and no new API, so it holds on versions 2 and 3, at a node of 0.2.0, and in either order of the two releases. The tombstone keeps the rejection's label. A run that finds it without the retry reports `AM04`, without a position.

**Considered, not built.**

- Undo the first fix. The older bug needs no fault and no concurrency.
- Use the next ID only if 0.2.0 made the first attempt. That still pays twice if 0.2.0 retries a row that a later release started.
- Refuse a manual `retry_of` at the node. The next ID cannot be computed from the rejected one.
- Keep the same ID, and first consume the next one. After an expiry marker there, 0.2.0 sends that ID again, and after a rejection the one after it.
- A rule of version 3 by which an operation consumes a predecessor under another ID. It saves the wait, but nodes of 0.2.0 run only on the versions that lack it.
- A tombstone with the amount zero, which no limit counts. Every released node refuses that amount.

**Cost.** One more entry and rejection event per retried row, and one more wait for finality per run, also with `--no-wait`. The paid retry has another ID than the rejection, as in 0.2.0.

**What remains.** Release 0.2.0 sends no tombstone, so its own retry and a manual `retry_of` can both pay, as they always could. It also takes an expired tombstone for the row's expiry, and retries that under the first ID. A tombstone hides its rejection from look-ups, which caused [further bugs](corrected-retry-blocks-file.md).

**Tests.** `TestRetryOfRelease020InTransitPaysNoRowTwice`, `TestManualRetryBeforeTheTombstoneStopsTheFile`, `TestFileContinuesAfterItsTombstone`, `TestRetryWaitsForItsTombstoneAndRepeatsAnExpiredOne`. The reproducer passes, also with `--http`. `TestRowThatLackedFundsHasOneChainOfAttempts` no longer expects the retry under the first ID.
