# Quotas of entries and memory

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
