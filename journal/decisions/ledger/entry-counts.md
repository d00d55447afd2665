# Counting each member's entries in the state

**Status:** In force.

**Problem.** The backfill downloads every entry of a gap to find one member's, because a Merkle proof shows that an entry exists, but not that none is missing.
With 400 equally busy members, 199 of 200 downloaded entries are discarded. A count in the state lets a node fetch only its own, and know when it has them all.
It must be part of a protocol version, so version 4 has it. [The recovery](../storage/own-history-recovery.md) uses it.

**Rule.** A position counts once for each member that `ledger.GetParties` names, the function that also selects the member history. Counting starts at the later of
the activation and the member's admission. A pruned node could not compute an earlier start, so a complete count says nothing about earlier history: that stays a gap
until the full backfill covers it. Otherwise a wiped node would close its gap, and pay an old ID again.

**Cost.** `BenchmarkReorganization/accounts=4000`, with 400 members and 2,000 transfers per chain block, on one core of a busy machine:

| Layout | Share of execution in a CPU profile of 14 s |
|---|---|
| One record per member | 8.0% |
| One record per 32 members | 1.0%, or 12 ns per transfer |

A busy block changes nearly every count, so the writes to the keyed state dominate, and not the counting. Wall times could not tell the layouts apart: nine runs
gave 1,009 to 1,738 ns per transfer without counts, and 997 to 1,425 ns with groups of 32. A block with one transfer rewrites up to two groups, of 1 to 5 bytes per member.

**Tests.** `TestEntryCountEqualsTheMemberHistory`, `TestEntriesCountOnceFromTheActivationAndTheAdmissionOn`, `TestEntryCountsOfManyMembersAccumulate`.
