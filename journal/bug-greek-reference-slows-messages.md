# Bug: greek-reference-slows-messages

**Found by** an independent tester (a model), testing payment files. It is a regression of the [added Greek spellings](bug-first-release-greek-reference-pays-twice.md).

**Symptom.** 256 concurrent pacs.008 messages of four transactions, each under a new reference with five long Greek words in capitals, saturated a node with `GOMAXPROCS=2`.

| One run each, on a loaded machine | Messages final within 40 s | Peak RSS | A plain transfer |
|---|---|---|---|
| Before | 0 | 1,465 MiB | 7.3 s |
| After | 57 | 764 MiB | 0.4 s |

**Cause.** That reference has 5,400 accented variants. Each has up to five spellings for release 0.1.0, with four IDs each. A small message was planned outside any worker pool.

**Fix.** A message whose reference has over 256 variants is planned in `referenceWorkers`, one per four cores, in arrival order. Every look-up remains.

**Rejected.** In `historyWorkers`, history reads would queue behind these plans. A step for the search alone would let the plan's earlier look-ups become stale in the queue.
Fewer spellings would let a file pay twice.

**Cost.** Repeats, returns and recalls under such a reference queue too. A plan that is large or waits for a checkpoint holds its worker meanwhile.

**Open.** The search costs as much as before, so such a burst still exceeds a client timeout of 40 s: `TestKnownIssuesStillShow/greek-reference-slows-messages`.

**Unsafe advice.** The refusal for too many spellings advised a shorter reference, which pays again a file that was sent under another spelling. It now advises the exact reference of the first run.

**Tests.** `TestOnlyAReferenceWithManyVariantsIsPlannedByAWorker` and `TestRefusalOfSixLongGreekWordsWarnsOfASecondPayment` failed without the fixes.
