# An independent test of old IDs and of the recovery of own entries

**Question.** After the [new indexes](../decisions/storage/old-ids.md), the [lasting reference index](../decisions/storage/reference-reindexing.md) and the [recovery by count](../decisions/storage/own-history-recovery.md), can an ID
be paid twice, an entry be lost, or a response be wrong? A model that wrote none of that code read it and ran real processes. It found no such defect.

**Method.** Six members on loopback, four of them signers, with a duplicate window and a retention of 30 s and a merge depth of 10 s. Clients sent random, dated and backdated IDs,
and kept repeating, cancelling, looking up and searching for earlier ones. Each terminal response had to equal the earlier ones and the ledger. At the end, the events with their memos,
statements and listings of two members had to equal the ledger, at each of their nodes. Searches and receipts were sampled.

Real processes reach the summary only at 32 Mi index elements. So these runs used a build with smaller constants: memtables of 512 and 1,024 elements,
the summary from 6,000 elements on, and a merge checkpoint after each 16 KiB.

| Runs | Entries | Faults |
|---|---|---|
| 2 | 48,000 and 53,000 | SIGKILL while a merge has a checkpoint and during a recovery, lost disks, restored backups, a new memo key |
| 2 | 94,000 and 98,000 | Every node prunes. Outages of 45 s, an unauthenticated backup, a memo key that a secondary gets late, a new secondary, a member admitted later. |
| 5 | 92,000 to 136,000 | Start on release 0.1.0, 0.2.0 or 0.3.0, rolling upgrades, the activation, and then lost disks. Three have 800 expired IDs, and one has retries under the same ID. |

Other runs had scripted steps, and all but the last the released constants:

- Three SIGKILLs at merge checkpoints with 1.4 million entries. All of 8,400 sampled IDs kept their look-up and search result.
- A member with reservations, decisions, returns, recalls, retries and files lost its disk three times. Its 170 to 190 responses stayed equal, and no file paid again.
- Votes set `account_pool_mib` to 1, 2, 0 and 4,096. At 1 MiB the status warned and openings were rejected; at 2 MiB they succeeded.
- `genesis` wrote the same canonical file for 1.5 million accounts as release 0.3.0.
- The only source of half of a member's entries was a stopped subscriber that had pruned them. Repeats got 503, and the status named the stall. The gap closed
  1 and 28 s after that node's start, because the interval between rounds grows to a minute.

**Wrong guesses.** Each alarm was the checker's:

- A search during a gap returns an empty page with a `next_cursor`. The next page gets 410.
- A pruning creditor responds with 410 for the receipt of a lack of funds from before version 4, unless the request states its `position`.
- A lack of funds that release 0.3.0 retried has two entries.
- The first comparisons of statements included another currency's entries, and one of responses included the ledger size in a 404.

**Not tested.** Power losses, lying sources, exchanges, the summary at its real threshold, and a backup that was altered rather than only unauthenticated.
`TestOwnEntriesCompleteAnUnverifiedHistory` covers the last in the store.
