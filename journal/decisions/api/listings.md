# Listings whose cost does not grow with the ledger

**Status:** In force.

**Problem.** A clerk could not list accounts, payments or today's position without reading every statement.

- **Accounts.** The account table is a hash table of all members. A scan per page grows with the ledger, and an index built at each
  start delays every node. The first listing scans once and keeps the member's own names in a B-tree.
- **Position.** Gross debits and credits need the day's entries, or running totals in a new record format. The opening balance is in the
  day's first posting, which is one index look-up. So a position is the net change per account.
- **Status.** The index has an entry's outcome, but a reserved transfer changes its status later. Filtering reserved entries by their
  decisions gives unbounded runs of empty pages for `rejected`. The listing selects the decisions instead, and shows each one's transfer.

A page of 10 rows, in ms, at 100 and at 10 million of the member's own transfers (in process, unlike the [later table](../../measurements/remittance-timings.md); one run each on a heavily loaded
machine; the command runs in the same process, and the member has two accounts):

| | Handler | Client | Command |
|---|---|---|---|
| Accounts | 0.11, 0.04 | 0.33, 0.27 | 2.1, 2.1 |
| Positions | 0.30, 0.27 | 0.47, 0.87 | 2.0, 2.9 |
| Transfers by status and counterparty | 0.49, 0.69 | 0.68, 1.54 | 3.2, 3.2 |

**A wrong guess.** A rare status or counterparty costs more: 20 rows took 2.8 and 4.2 ms at 20,000 entries, and 5.5 and 5.9 ms at 10
million. We blamed the index, which walks a key's whole memtable list and asks every run for a full page. Stopping early and narrowing
the range from run to run gave 3.9 and 2.5 ms, and 9.4 and 5.9 ms: no gain above the noise, so it was reverted. A profile at 20,000
entries has 92% of the time in reading and decoding one 8 KB record per row. Smaller records would cut that, and enlarge the index.

**Recalls.** A recall is declined by its own ID, which only the event stream showed, so a clerk could not respond to one. The index already had
each entry's kind, so `type` lists returns, recalls and their refusals. It does not say whether a recall is still open: the ledger stores no
state for one, and a return names the transfer, not the recall.

**Expired and pending returns.** `type` was refused with those statuses, since only the history had an index of kinds. Both listings filter each attempt anyway, so they now
filter by kind too (`TestLinkedOperationsAreListedAsExpiredAndPending`).

**Retries in a search.** The index gave a retry the key of its first ID only if its memo stated that as a UETR. A search for a plain transfer's ID showed the rejection, and
missed the paid retry (`TestSearchByIDFindsRetriesWithoutAUETR`).

| Option | Result |
|---|---|
| Index each retry under its first ID | Impossible without the memo, because the derivation is one-way. |
| Follow the chain while each ID is unpaid | Not built. A pruning creditor lacks an attempt that went to another member, and would stop there. |
| Query the index for the ID and its 64 retries at once | Kept. It replaces the UETR key. Each key costs a probe of every run, so an ID that the stated debtor has paid takes only its own. |
