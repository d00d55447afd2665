# Quotas of entries and memory

**Status:** In force. The entry rate now follows [the governed capacity](../consensus/governed-capacity.md), and [the account pool](../storage/many-accounts.md) is a parameter.

## Problem

Every node keeps each ID for a day, and each account and reservation in memory. Version 1 bounds neither by member.

## Decisions

- **An empty bucket gives no position.** A rejection is an entry, so it would consume what the quota protects.
- **Buckets refill lazily**, from the time of the last charge, and are written once per member and chain block. The audit replays
  only blocks with entries, so no state may depend on the others. In one profile with batches of 20, buckets took 0.12 µs per transfer.
- **Governance overdraws the bucket.** The plan was to exempt applied actions and drop rejected ones. A rejected action uses rate-limit
  tokens, so dropping it would change state without an entry, and the audit would diverge. A rejected decision changes nothing,
  so decisions do work that way.
- **A pool's free space is computed once per chain block** that uses it, and is not stored. A stored total would need
  a correction at each change of weights or members.
- **A reservation is charged 256 bytes**, not the planned 96, because it occupies three tables.
- **Closing refunds no account**, because a closed account keeps its row.
- **Accounts from genesis and version 1 are not charged.** Counting them would take a pass over all accounts at activation.

## Colluding members

A member could take half of a pool's free space, so each colluder halved it. Reservations among colluders cost nothing and last 12 hours.
Ten left another member little more than its guarantee of 330, and a payroll file to accounts that require acceptance was rejected.

| Option | Verdict |
|---|---|
| Time out the reservations of the largest holder when the pool is full | The only way to an equal share at any number of colluders. But they could then break the deadline on which an honest creditor relies. |
| A separate pool for young reservations | Colluders can renew theirs at 2,000 per second each. |
| Equal fixed shares | 1,310 each, which is less than the largest member opens in a second. |
| **A smaller fraction of a larger pool** | Chosen: a ninth of 256 MiB. |

Accounts had the same fault, and now allow a third. Their pool is unchanged, because the largest member needs about 2 million.
`TestTenColludingMembersLeaveRoomForAPayrollFile` prints what one of 400 equal members can get:

| Members that have taken all they can | 0 | 10 | 20 | 133 |
|---|---|---|---|---|
| Reservations | 87,500 (was 196,000) | 27,400 | 8,900 | 700 |
| Accounts with 34-byte names | 2,530,000 (was 3,800,000) | 50,200 (was 10,050) | 7,100 | 6,350 |

Some decline is inherent without eviction, since the shares must sum to the pool. The larger pool takes memory only while it is filled.
