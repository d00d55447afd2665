# The only holder of a gap shifted the times of its entries

Found by an independent tester (a model), testing the known issues.

**Symptom.** With one altered slot at the only archive, a node that backfilled from it served that time as right.

**Cause.** The log root of protocol version 1 omits the slots, and one holder always agrees with itself. Any time in the gap passed.

**Fix in 0.3.0.** A sole holder must also send the finalizations before and after each entry of the member. They state a ledger size and a slot, so
they bound the entry's slot. A page outside those bounds is invalid. Bounds more than 1,024 slots apart mark that range as disputed. A holder
that sends none, as one of 0.2.0, counts as a dispute.

**First attempt.** The limit was 12 s. An independent tester (a model) showed with `restarted-archive-disputes-times` that this marked an honest archive which
had once caught up, since it then stores only one certificate per segment of about 512 blocks.

**What 0.3.0 left open.** A holder that hid certificates could still move a time within those 1,024 slots. A tighter limit would mark such honest
history, and a mark refuses CSV and camt.053 statements for good. An exact proof does not exist in the stored data: a chain block between
two certificates has no signed ledger size, and its header does not name its selected parent. Only a replay of GHOSTDAG and of the execution from an
earlier state gives them, which a node with a gap lacks.

Marking only a period whose bound lies near an entry was considered too. A busy account has such an entry at every midnight, so an honest holder's daily statements would all be refused.
Nothing tells that holder from one that hides certificates.

**Fix in 0.4.0.** The objection to marking honest history was that a mark was permanent, so marks can now end. Every page from a sole holder is marked, and
the limit of 1,024 slots is gone. The backfill keeps searching for holders, at least once a minute. When they confirm a page, by the rule for new pages,
it compares the stored slots and shortens the mark durably. `restore --fill-gaps` does the same from a backup that does not dispute those slots itself.

Reading the rule showed a second hole: it counted nodes, so a member's secondary node confirmed its primary. It now counts members.

| Option | Result |
|---|---|
| Delete the certificates, since the times are marked anyway (85 lines) | Rejected. A look-up has no mark, and its time could then be any in the gap. |
| One mark per certified range, as before | Rejected. It would rewrite the file and add a warning for each checkpoint with an entry. A gap gets one mark. |
| Replace a refuted slot | Not built at first, see below. It rewrites the history log and the archive's index of slots. Such a time stays marked, and the log says so. |

**Cost.** Up to two certificates per checkpoint with entries, and a second download for the confirmation. While one member is the only source of a version 1 range,
its statements are available only as JSON. Times that 0.3.0 stored without a mark stay unmarked, because nothing records their source.

**Tests.** `TestTimesOfASoleHolderAreBoundedAndDisputedUntilConfirmed`, whose case with a hidden certificate is the reproducer's, and
`TestBackupConfirmsDisputedTimesOnlyIfItSharesThem`.

## Correcting a refuted time

A refuted time stayed for good, and only statements marked it. Three cases of the first test asserted that. Confirmed slots now replace the stored ones.

| Option | Result |
|---|---|
| Supersede the records, as after `ResetBackfill` | Not built. Each page would restart the node and rewrite the whole log, so one holder could cause thousands of restarts. |
| A file of corrections, held in memory | Not built. The holder chooses its size, and each page rewrites it. |
| One archive key per corrected position, applied when a record is read | Kept. One batch also repairs the index of slots, before the mark ends. An entry after the last correction costs one atomic load. |

While a range is partly corrected, its slots do not ascend with its positions. A period that ends before the range would then include entries of it without a mark, so
`findFirstPosition` stops at the range's start. Reading that code showed two more holes: positions took an opening balance from inside a disputed range, and `restore --fill-gaps`
imported a backup's slot keys outside the gaps.

Until the confirmation, an operation has `is_time_disputed`, and its pacs.008 gets 410, like a camt.053. Release 0.3.0 ignores the corrections, so a rollback shows the old times again.

**Tests.** `TestRefutedSlotsAreCorrected` and `TestLookUpsMarkADisputedTime`.
