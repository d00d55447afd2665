# The promises of release 0.5.0

An independent tester (a model) who wrote none of the product recorded clients while nodes failed, and compared each record with [the guarantees](../../docs/guarantees.md).
It follows [the check of release 0.4.0](promise-check-of-release-0-4-0.md).

No run lost a confirmed transfer, and no violation was traced to the product. But **`check-promises` failed in its first four runs**, and the recorded check failed in five of its runs. [Each cause](#the-failed-runs) lies in a checker or in a lack of CPU time.

Up to three runs shared one machine of 32 cores with other work, at a load average of 15 to 350. So they show correctness, and say little about speed. Each ran once.

## Runs on the final code

The commits from c7ab1dda to f4667588 differ only in tests and documents, and 3a38b545 also in the checker. Node counts include secondary nodes.

### `lindqvist-lab`

Every command also had `--packets --accounts 10000`.

| Command | Commit | Nodes | Responses | Result |
|---|---|---|---|---|
| `bench --scenario partition-split --nodes 10 --rate 500` | c7ab1dda | 10 | 340,329 | No violation. After the split of 10 minutes, finality resumed in 3.0 s (limit 5, goal 2), and all nodes had caught up in 9.5 s. Peak memory was 188 MiB. |
| `check-promises --scenario mixed-faults --rate 1000` | d81cbf92 | 10 | 471,245 | **Failed:** two [acceptances after a cutoff](#acceptances-after-a-cutoff). This size has no liar. |
| `check-promises --scenario mixed-faults --nodes 16 --signers 10 --rate 100` | f4667588 | 19 | 262,597 | **Failed:** two [acceptances after a cutoff](#acceptances-after-a-cutoff) |
| The same, with the corrected checker | 3a38b545 | 19 | 261,674 | No violation. No acceptance got `DS02`, so only its unit test exercises the correction. |
| `check-promises --scenario mixed-faults-activation-5 --nodes 65 --signers 10 --producers 10 --rate 50 --slot 400ms --duration 240s` | f4667588 | 68 | 361,230 | **Failed:** three [acceptances after a cutoff](#acceptances-after-a-cutoff). Version 5 began 4.4 s after its proposal. |

In the three failed runs, those acceptances violated `no-double-spend` and `decisions`. Every other verdict held, except that `revoked-key` applies only to version 3.

### The recorded check

Every command is `run.py --plant` of [the recorded check](../../internal/lab/reproducers/testdata/v4-record/recorded-check/README.md), with the flags below. *Original* is that checker as written for release 0.4.0, without the project's
[adaptations](recorded-check-adaptations.md). It runs version 4, with kills, pauses, partitions, and lost, old or restored disks.

- *PACKETS* is `--members 9 --third-nodes 1 --packets '{"delay_ms":40,"jitter_ms":20,"keeps_order":true,"loss_ratio":0.01}'`.
- *ALL* is `--governance suspend,keys,promote,roles,remove`.

| Flags | Commit | Nodes | Requests | Violations | Planted ones detected |
|---|---|---|---|---|---|
| *PACKETS* `--version 5 --seed 203 --volumes --fault-interval 4 --faults kill,kill,pause,power-loss,wipe,restore,partition,lie --governance keys` | c7ab1dda | 12 | 31,681 | None | 48 of 48 |
| *PACKETS* `--version upgrade-5 --seed 204 --timing short --duration 150 --faults kill,pause,wipe,restore,state-loss,partition --governance keys` | f4667588 | 12 | 38,104 | None | 48 of 48 |
| `--version 5 --members 9` *ALL* | f4667588 | 11 | 38,623 | None | [**48 of 49**](#undetected-planted-violations) |
| Original, no flags | d81cbf92 | 10 | 33,098 | [**One**](#a-repeat-with-an-earlier-settle_by) | 48 of 48 |
| Original, `--version upgrade` | 9a250c65 | 10 | 31,657 | None | [**45 of 48**](#undetected-planted-violations) |
| Original, `--timing short` | f4667588 | 10 | 32,302 | None | [**47 of 48**](#undetected-planted-violations) |
| Original, `--timing short-window` *ALL* | f4667588 | 10 | 33,951 | None | 49 of 49 |

The first run discarded a node's unsynced writes 30 times, and the other nodes reported its liar's equivocation. The second upgraded all nodes from 0.4.0, and activated version 5.

### Large bulk requests

An earlier tester had seen 12.5 s for 3,000 rows with 2 KB memos at a subscriber, on an overloaded machine. That script, which is not kept, ran again on f4667588: 6 nodes, real packets with 100 ms of delay and 5% loss,
a producer down for 6 s, and the subscriber cut off beforehand. The slowest of 16 requests was final 4.1 s after its response, at a load average of 17 to 26.

### Simulator

The developers ran these on commit 4e52459e, after the last change of the core, and reported no failure. The tester did not repeat them.

| Scenario | Datagrams | TCP |
|---|---|---|
| `random` | 12,000 seeds from 52,000,000 | 4,000 from 52,100,000 |
| `adversary` | 2,000 from 52,200,000 | 2,000 from 52,300,000 |

## Runs before the last fixes

| Command | Commit | Nodes | Responses or requests | Result |
|---|---|---|---|---|
| `bench`, `partition-split`, `--nodes 7 --rate 300` | 7d151bab | 7 | 203,796 | No violation. Finality resumed in 2.6 s. |
| The run with 65 members above, without `--producers 10` | 7d151bab | 68 | 410,006 | **Failed:** seven [late timeouts](#late-timeouts) |
| *PACKETS* `--version 5 --seed 201 --faults kill,kill,pause,power-loss,wipe,restore,partition,lie --governance suspend,keys` | 7d151bab | 12 | 32,120 | No violation, and 49 of 49. No node lied, because `--packets` then ignored `lie`. |
| *PACKETS* `--version 5 --seed 202 --volumes --fault-interval 4 --faults kill,pause,disk-error,disk-full,wipe,restore,partition,lie --governance keys` | 57e57481 | 12 | 28,278 | No violation, and 48 of 48 |
| Original, `--version upgrade` | 57e57481 | 10 | 31,288 | No violation, and [**45 of 48**](#undetected-planted-violations) |
| Original, `--timing short-window` *ALL* | 57e57481 | 10 | 34,029 | No violation, and 49 of 49 |

## The failed runs

### Acceptances after a cutoff

**A [mistake of `check-promises`](../bugs/checker-rejects-revoked-acceptance.md).** In version 5, a cutoff or fence of the debtor [rejects the acceptance](../../docs/ledger.md) of a transfer that was reserved before it, with `DS02`.
`mayBeRevoked` considered only the acceptance's own member, and `checkDecisions` expected the first decision of an open reservation to be `final`.

All seven acceptances were sent 0.5 to 3.1 s after the scheduled revocation of their debtor's payment key, and a timeout or a refusal later ended each reservation. The record is not kept, so the order of cutoff and acceptance
is inferred from those times, and in one run from the nodes' logs. The recorded check models this rule.

The tester reviewed the developers' correction, which commit 3a38b545 contains, and accepts it: a cutoff must lie between the transfer and its acceptance, and a fence must be that of a token that sent the transfer.
It has two gaps. It allows such a `DS02` on version 4 too, and it permits the rejection after a cutoff without requiring it.

`isUndecodedBulkRequest` also scans all responses for each 429. With 20,887 of them, checking one record took almost 5 minutes.

### Late timeouts

**Probably a lack of CPU time.** Seven reservations of one creditor were open 1,276 ms after the time that the checker computes, which allows 1,000 ms. The load average reached 350, and half of all requests got no response.
The checker assumes that every producer's anchor follows the first report of a checkpoint within 1 s, which a starved producer misses. That cause is read from the code.
A policy's timeout is promised only as the least time to decide. The run with 10 producers, at a load average of about 40, had no late timeout.

### A repeat with an earlier `settle_by`

**An outdated rule of the original checker.** A repeat with a new `settle_by` got 409 `id_conflict` while the stored transfer could still settle later, as [the API](../../docs/reference/api.md) now states.
The project's copy found no violation in the same record.

### Undetected planted violations

These make `run.py` exit with 2, and say nothing against the product.

| Run | Rules | Cause |
|---|---|---|
| `--version upgrade`, both times | Two on revoked tokens | On version 3 and just after it, upgraded nodes responded to most revocations with 503, as the known issue `version-3-payment-survives-fence` states. The rules need one that succeeded. |
| The same | `dated-id-does-not-execute-early` | The rule exempts entries that expire within an hour of the activation. |
| `--timing short` | `changed-position-is-reversed-first` | The altered tentative event was in a stream that ended before any final event. |
| `--version 5` | `response-has-content-of-request` | The altered amount was in the response to a cancellation, whose request has no content to compare. |

So the upgrade from 0.3.0 was not checked against the first three rules.

## Not checked

- No run had 400 nodes, 8,000 transfers per second, separate machines, a lying third or 300 ms of delay. So nothing here shows the 12 s at full size.
- The long partitions had at most 500 transfers per second, which the nodes refused during the stall. None built a backlog of millions of transfers, and `partition-region` did not run.
- Payment files, the Go client's failover, protobuf and recovery after the loss of every disk did not run.
- The planted violations do not cover the rules on approvals, retired nodes and failed disks.
