# The only holder of a gap shifted the times of its entries

Found by an independent tester (a model), testing the known issues. The reproducer is `sole-holder-shifts-times`.

**Symptom.** With one altered slot at the only archive, a node that backfilled from it served that time as right.

**Cause.** The log root of protocol version 1 omits the slots, and one holder always agrees with itself. Any time in the gap passed.

**Fix.** A sole holder must also send the finalizations before and after each entry of the member. They state a ledger size and a slot, so
they bound the entry's slot. A page outside those bounds is invalid. Bounds more than 1,024 slots apart mark that range as disputed. A holder
that sends none, as one of 0.2.0, counts as a dispute.

**First attempt.** The limit was 12 s. An independent tester (a model) showed with `restarted-archive-disputes-times` that this marked an honest archive which
had once caught up, since it then stores only one certificate per segment of about 512 blocks.

**Open.** A holder that hides certificates can still move a time within those 1,024 slots. A tighter limit would mark such honest
history, and a mark refuses CSV and camt.053 statements for good. An exact proof does not exist in the stored data: a chain block between
two certificates has no signed ledger size, and its header does not name its selected parent. Only a replay of GHOSTDAG and of the execution from an
earlier state gives them, which a node with a gap lacks.

Marking only a period whose bound lies near an entry was considered too. A busy account has such an entry at every midnight, so an honest holder's daily statements would all be refused.
Nothing tells that holder from one that hides certificates.

**Cost.** Up to two certificates per checkpoint with entries, for version 1 pages from a sole holder only. Statements across a stall of over 1,024 slots in such a
range have `has_disputed_times`. From a sole holder on 0.2.0, the backfill waits, or marks the gap if that blocks payments.

**Tests.** `TestCertificatesBoundTheTimesOfASoleHolder`. `TestBackfillAfterAJoinAcceptsNothingFromAByzantineHolder` now also refuses the false
time from one holder. The reproducer printed OK, and now also hides three certificates.
