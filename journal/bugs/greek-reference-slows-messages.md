# Bug: greek-reference-slows-messages

**Found by** an independent tester (a model), testing payment files. It is a regression of the [added Greek spellings](first-release-greek-reference-pays-twice.md).

**Symptom.** 256 concurrent pacs.008 messages of four transactions, each under a new reference with five long Greek words in capitals, saturated a node with `GOMAXPROCS=2`.

| One run each, on a loaded machine | Messages final within 40 s | Peak RSS | A plain transfer |
|---|---|---|---|
| Without the pool | 0 | 1,465 MiB | 7.3 s |
| With it | 57 | 764 MiB | 0.4 s |

**Cause.** That reference has 5,400 accented variants. Each has up to five spellings for release 0.1.0, with four IDs each. A small message was planned outside any worker pool.

**Attempt, undone (8dcad91).** A message whose reference had over 256 variants was planned in a pool with one worker per four cores, in arrival order.

**Rejected.** In `historyWorkers`, history reads would queue behind these plans. A step for the search alone would let the plan's earlier look-ups become stale in the queue.
Fewer spellings would let a file pay twice.

**Why it was undone.** A plan that waited for a checkpoint held its worker, and another tester showed two regressions.

- `waiting-recalls-block-payments`: behind six recalls, a pacs.008 took 27.4 s instead of 0.4 s.
- `queued-variant-pays-twice`: a message and its copy under a mistyped reference left the queue together, and both paid in 7 of 8 pairs, against none without the pool.

**Open.** Such a burst exceeds a client timeout of 40 s: `TestKnownIssuesStillShow/greek-reference-slows-messages`.

**Unsafe advice.** The refusal for too many spellings advised a shorter reference, which pays again a file that was sent under another spelling. It now advises the exact reference of the first run.

`TestRefusalOfSixLongGreekWordsWarnsOfASecondPayment` failed without that change.
