# Where the independent recorded check disagrees with the fixes

The recorded check was written against 0.2.0, and reports violations on the fixed code. An independent tester (a model) who wrote neither
the fixes nor the adaptations reviewed the first two rows.

| Its rule | Why it is wrong now | Adaptation | Review |
|---|---|---|---|
| A listing has every rejection | That is the bug `listing-rejected-after-paid-retry`. | A rejection may be absent once a later attempt is known. | Looser: it would miss that bug's return. The reviewer's stricter check found no superseded row in three runs without pruning. |
| An entry has one event | The fix of `own-reservation-has-no-debit-event` needs two. | A `debit` precedes the `reservation`. | Nearly as strict: it would miss a duplicate `debit`. |
| A listing is complete or fails | In a stall it names rows in `undetermined`. | Not adapted | |
| An acceptance has the requested expiry | The deadline of its pacs.008 caps it. | Not adapted | |

Seven runs covered version 3, its activation from versions 1 and 2, and networks mixed with 0.2.0. The planted run detected 31 of 31 violations. Five
runs exited with 1: for the last two rows, and once for a 503 after an announced retry whose outbox was then lost.

## A stricter adaptation

A rejection must now be absent from a listing once a later entry or marker of its ID is below the page's checkpoint, and may be absent only after a request with `retry_of`, or if the page names it as
undetermined. An own reservation must follow exactly one `debit`. That rule reproduced `creditor-lists-superseded-rejection` with short timings, and one such run passed after its fix.
On commit 58f93f6, versions 1, 2 and 3 and the activation passed. `--governance` reported one ID: a 503 for an announced retry whose node had lost it.
The reviewer, who wrote neither, still found two loose spots: a refused `retry_of` excuses a missing row, and the `debit` is not tied to the reservation's ID.

The reconciliation checker got the same rule, and expects expired transfers in a search. The reviewer found it at least as strict. It passed three runs. Two others hung; in the one that was examined,
its own faults had erased two of four signers within 8 s, which needs an override.

## The extension for release 0.5.0

A tester (a model) added real packets, lost unsynced writes, disk faults, approvals and the upgrade from 0.4.0, with three exemptions for violations in its own runs.
An independent tester (a model) found each justified but too wide, and narrowed it.

| Exemption | Why the promises allow it | It applied to | It now needs |
|---|---|---|---|
| A pending ID's expiry changes | `revoke-payment-key` replaces a pending operation with a cancellation. | Every pending cancellation | That command at a node of the member, between the two requests |
| A 500, a refused repeat, or an early end of `wait` | After a failed write, a node stops, and promises only to serve no wrong data. | 25 s after any power cut or frozen disk, in a run with disk faults | A request that overlaps a full or failing disk of its node |
| A repeat gets `approval_declined` | A decline cancels the ID. | Every ID | An earlier decline of that ID |

The records that prompted them were not checked again, and nobody has reviewed the narrower forms. With `--packets`, `lie` had no effect; that node now runs the lab's program.
[The check of release 0.5.0](promise-check-of-release-0-5-0.md) has the runs.
