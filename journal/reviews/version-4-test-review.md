# Review of the tests that changed with version 4

## Problem

Version 4 and the end of live versions 1 and 2 deleted or renamed about 210 tests, changed both checkers, and removed most known issues. A test that
changes together with its code can hide a regression. A reviewer who wrote neither compared each with release 0.3.0. The standard was the old strictness,
except for the rules that version 4 replaces.

## Weaker than before, and corrected

| Change | Finding | Correction |
|---|---|---|
| The promise check let every timeout of version 4 be 10 s late. | The rule needs only a checkpoint after the deadline, which takes about 1 s. | A timeout is due 1 s after the first report of such a checkpoint. |
| An expiry marker counted as a terminal status. | A node that never reported the expiry passed. The planted fault had been changed to match. | A node must report it, and the fault is back. |
| After a 409 `outdated_signature`, the check cancels the transfer. | That also rescued a transfer that the debtor's own node never ended. | Only at another member's node. |
| Four simulator tests were pinned to version 3, because "the version only changes the schedule". | That had become false: version 4 sends large blocks to small regions as shards. 12 of 29 attacks failed there, two of them in 8 of 8 seeds. In 11 the cause was the test's trace, which ignored shards. | The trace counts shards. Three tests run on both versions; the fourth is [below](#still-open). |
| The outbox's life cycle model ran only on version 4. | Version 3 is still live. | It runs 90 seeds each on version 3 and across the activation. |
| No test read an outbox log with a pending retry or extension. | Release 0.3.0 writes both. | Two tests have that release write them, and restart the node before and after the activation. |
| A lost disk was no longer followed by a paid retry, and no reversal had to be counted. | Both still exist. | Both assertions are back. |

The system passed each corrected test without a change. With the stricter checker, `mixed-faults` and `mixed-faults-activation` each passed their only run:
7 members, 500 transfers/s, about 370,000 responses and 137,000 entries.

## Accepted

| Change | Reason |
|---|---|
| `revoked-key` is skipped on version 4. | There an attempt waits for a registered key. `acknowledged` requires its end, and `tokens` that it does not pay. The activation scenario still exercises the check. |
| `DS02` needs only a possible cause. | A ledger page does not show which token a fence ends, so the check misses a fence that ends another revoked token's payment early. `TestRevocationEndsOnlyThePendingTransfersOfItsToken` covers the scope of a fence. |
| A stall that starts up to 1 s after a deadline delays its timeout. | Its last checkpoint may be no block's anchor. |
| Finality: 49 slots for 60 views, 26 recipients for 16, 12 s for 4 and 8 s in a permanent split, a view change after an override, a late anchor that is cited. | The old values described the votes of version 1, and these tests had run on no other. |
| Two submission tests double their block limits. | Those are the limits that they had on version 1. At the base limit the file takes 4 s, not 3 s; the harness has no block growth. |
| `checkpoints.pml` is deleted. | It modeled version 1. All 21 cases of `slot_votes.pml` are unchanged. |
| Tests of announcements, tombstones, revisions, spellings and creditor queries are deleted. | So is their code. Retries of files and messages, moved rows and appended rows have new tests. |
| An unsigned backup of a read-only ledger is no longer attested. | It serves nothing wrong, and [Upgrades](../../docs/upgrades.md#a-ledger-on-version-1-or-2) has the step. |

## Removed known issues

22 reproducers of release 0.3.0 ran against this build. On version 4, 18 report no bug. The other four:

- `counter-reference-is-refused` is now the rule for equal payments.
- `two-references-pay-twice` counts notes as payments. Its second run was refused.
- `time-of-day-moves-at-midnight` stops early, because its message now gets `DT01`.
- `pending-file-variant-pays-twice` stops early, because the row that arrives second is rejected.

The first guess for `short-timeout-runs-in-stall` was an incomplete fix, but its script selects version 3. That showed a gap in the README: this release also runs version 3,
where that script and four more still show their bug. They now share a row. So does the superseded rejection at a pruned creditor, which lacks the later attempt and cannot know of it.

Any token with `submit` can cancel any pending payment of its member. That is no new power over money: it could already recall any transfer and refuse any reservation. The scope now says so.

## Still open

`TestFewProducersCoordinateWhileTheRegionsReportsAreVoid` stays on version 3, because seed 0 of both its attacks exceeds 12 s on version 4, with 14.5 and 12.5 s.
The table has the p99 of the worst 10 s, in 30 seeds of `false-region-large` on 20 nodes without loss. The sample is too small to show that version 4 is worse: release 0.3.0 exceeded 12 s in 3 of 60 runs.

| Version | Runs above 12 s | Worst | Runs with refusals |
|---|---|---|---|
| 3 | 0 | 11.3 s | 0 |
| 4, as first measured | 2 | 20.5 s | 2 |
| 4, once small regions got shards sooner | 1 | 14.5 s | 0 |
