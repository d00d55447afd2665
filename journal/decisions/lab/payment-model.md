# The model-based test of payments

**Status:** In force.

**Problem.** Each rule of version 4 had its own tests, but earlier double payments arose where two features met. The only model was a prototype of three rules that ran no product code.

| Option | Result |
|---|---|
| Real processes, or `apitest` | Not tried: both use real time and sockets, so a lagging node costs seconds. |
| The outbox's cluster fixture | It lacks the API, tokens, files and the state store. |
| Real API, outbox and stores on in-memory disks, under `synctest` | Chosen: `internal/lab/modeltest`. A seed of 160 steps takes about 0.2 s. |

The model reads only entries and responses. Goroutines make a seed not quite deterministic: one failed in 2 of 3 runs.

    go test ./internal/lab/modeltest -run Random -first-seed 1500 -seeds 3500

## Mutations

`TestMutationsAreDetected` compiles 29 mutations into one binary, and requires a violation of the named rule from each. It takes 35 s.

| Rule | Removed check (failing seeds of 30) |
|---|---|
| 1 | One entry per ID (no count), no `retry_id` on version 3 (1) |
| 2 | Expired entries (22), their age limit (6), their key (17), a batch that outlasts a used ID (1), no signature across a gap (0) |
| 3 | Execution (5), search (14), memo key (0), 14 days (0), gap (0), returns (1) |
| 4 | Manifest (21), open IDs (1), lost race (1), barrier (1) |
| 5 | `settle_by` of a reservation (0), timeout in a stall (2) |
| 6 | Fence (1), cutoff in execution (1), of counter legs (1), in the outbox (1), outdated update (10) |
| 7 | ID dated ahead (0), or before a gap (0) |
| 8 | Buffering (14), sequences in the outbox (15) |

Random schedules alone missed seven, so fixed scenarios detect each mutation. Five mutations survived the first scenarios, mostly behind a second check.
At first every token creation timed out, and the seeds passed without one fence. Only the counts of outcomes showed that.

## Defects

Seeds 0 to 1,499 showed five. Each has a scenario that failed before its fix.

| Defect | Fix |
|---|---|
| A row with `--allow-equal-payments` paid under the previous memo key, and its variant paid at a lagging node. | Such a payment rejects (`FF01`) the member's rows that were checked before it. |
| A suspended member's batch gave a paid ID an expired entry after the duplicate window. | A batch without authority is refused if it has other content for a known ID. |
| So did a batch that version 3 admitted, in a replay after the activation. | Its expired operations count in the check of used IDs. |
| A file reported a row as rejected while its retry was reserved. | The wait for decisions uses the retry's ID. |
| A transfer of version 3 whose ID is dated over an hour ahead got no outcome. | It first stayed pending until its entry was possible, for up to 25 hours. It is now [exempt](../payments/operations-across-the-activation.md). |

Ten of seeds 1,500 to 4,999 then failed. The causes are inferred from their logs.

| Seeds | Violation | Cause |
|---|---|---|
| 1503, 4515 | A row and its variant both pay at the activation. | A row of version 3 executes first, and records nothing for a variant in transit. |
| 3354 | The same. | A row with `--allow-equal-payments` records no public fields. |
| 1846, 4746 | A row pays that differs from the last manifest. | An ID whose cancellation is in transit does not count as open. |
| 2589, 2613, 3756, 4325, 4968 | A file reports a rejection after its retry is final. | A lagging node that still sees version 3 or a suspension skips the barrier. |

The first two are fixed: both kinds of row now record their public fields, and the three seeds pass. So are the [third](../payments/manifests.md#cancellations-in-transit) and the
[fourth](../payments/manifests.md#a-barrier-without-a-note), which also caused seed 10052. Those eight seeds each failed within four runs before, and passed five of five after.

Seeds 20,000 to 27,999 then passed, as did 1,200 seeds from 50,000 with 3.5 times the weight of file runs, twice their share of cancellations, and 2.5 times the weights
of forks, lags and restarts. That is weak evidence: seeds 20,000 to 21,999 also passed without the last two fixes.
