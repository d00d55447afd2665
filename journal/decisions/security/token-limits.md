# Token limits that hold for a member with several nodes

**Status:** In force.

**Problem.** An auditor and the console needed the one token that can move a whole balance. Named tokens need daily limits and
approvals that hold under repeats, crashes and lost disks, and for up to three nodes of a member together.

## One bound for several nodes

These options were compared by reasoning; only the last was built.

| Option | Bound | Cost |
|---|---|---|
| Each node counts to the whole limit | Three times the limit | |
| Nodes exchange their sums | None in a partition | |
| The primary counts | Exact | Limited tokens stop with the primary, which is what secondaries are for. |
| The ledger counts | Exact | A rule of the protocol, and every bank's internal limits on 400 replicas. Not in version 1. |
| **Equal shares** | Holds in any partition | One node cannot use the others' shares. |

Shares break if their number changes within a day: a node spends the whole limit, a secondary is added, and it spends half again.
So the count includes removed nodes and never falls, and a store that is younger than a token has no share of it until the next day.
That also covers a replaced machine. It assumes that the nodes' clocks order those two events correctly, and that nobody restores an old tokens directory.

Tokens and approvals only grow (valid, then revoked; waiting, approved, declined), so nodes send each other their whole state and merge it.
Installing each token on each node by command needs no peer message, but a revocation would then miss a node that is down, for good.
The exchange misses a node that is cut off, so a revocation later also became [a ledger entry](token-revocation.md).

## Charging a payment once

Only the outbox knows whether a request is a new attempt. Looking the ID up first races with concurrent repeats and with expiry.
Charging everything and refunding repeats refuses the new rows of a repeated file. A table of charged IDs duplicates the outbox.
So the outbox calls an `Authorizer` as its last check. That cannot wait for a disk, so the request's whole sum is written first as a
hold, and the unused part is released afterwards. A crash in between overcharges, and never undercharges.

The test that tries nine ways to pay against each limit found a real fault: a single payment above the whole daily limit got no
hold, and the check took a missing hold for a missing limit.

## Approving does not pay

Sending the payment upon approval would save a request. But the submitter has received a refusal by then, and may have refunded its
customer. So an approval only lets the repeat pass, which works alike for batches and counter legs.

## Refunds and the recount

On a simulated payday, 900 of 1,000 rows lacked funds. Their charges stayed, so 60,000 of payments exhausted a limit of 150,000. And a tokens directory that was overwritten
in place with an older copy forgot both its sums and its declines.

| Option | Why not |
|---|---|
| Charge a retry only once | A retry can have other content, and a refusal or timeout has none. |
| The outbox reports each outcome to the store | A restart loses the link, a reservation ends after its record, and the copy stays wrong. |
| The sum is only what the ledger shows | Pending payments are not in it, and neither is the share of each node. |
| **The [credential](fences.md) of a charge names its day and node, and the node reads its member's entries** | Chosen. |

The usage file stores each sum with the ledger size that it includes, so a refund counts once after any crash, and an old copy catches up from its own size. The paid amount, plus what is pending at the
start, is a lower bound of the sum. Where a charge cannot be attributed, it stays: a counter leg that is never used, since its debtor can put any credential into a rejected exchange, and a payment
that another node cancels without knowing it. A client-signed payment cannot carry a credential, so the node stores its charge.

At first those charges were only in memory. After an overwrite the sum was 0 instead of 80, and after a restart a rejected 30 stayed charged.
The usage file cannot hold them, since it is overwritten too. Nor can the outbox's log, which drops a payment once it is final.
So the outbox's database keeps the day's charges, and syncs each before its payment. That costs one more fsync for a client-signed batch under a daily limit.

With the recount, requests of 1,000 transfers take 29 to 36 µs of CPU per transfer, against 30 to 34 µs under the root token (`BenchmarkDailyLimit`, three runs at a load of 100 on 32 cores).

A decline cancels the payment's ID. That cancellation holds no attempt, which would publish a payment that was never sent.

## Cost

Three runs each, on a shared AMD EPYC at a load of over three processes per core. CPU includes the client and the ledger.

| | Root token | With a daily limit |
|---|---|---|
| One transfer at a time | 10.6 to 10.9 ms; 2.6 to 2.7 ms of CPU | 11.5 to 12.4 ms; 3.8 to 4.8 ms of CPU |
| 1,000 per request, CPU per transfer | 30 to 38 µs | 30 to 33 µs |

The difference is one file replacement, which concurrent requests share. Holding ahead in steps would avoid it, but a crash would then
cost an idle token part of its limit. Authentication and formatting the log record take 3.3 to 3.8 µs per request, without the write.
