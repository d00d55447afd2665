# Acceptance, returns and recalls

**Status:** Partly replaced by [deadlines](deadlines.md) and [returns after an eviction](evicted-returned-totals.md). The operations are in force. Protocol version 4 changes when a timeout fires, and an evicted total no longer ends the right to return.

## Problem

In a trial as a joining credit union, a payment to a closed beneficiary was final before the creditor had read it, and a payment
of 100.00 was "returned" three times, 400.00 in total, with ordinary transfers. The options below were weighed by reasoning,
except where a figure is marked as measured.

## Who releases an overdue reservation

| Option | Result |
|---|---|
| The debtor's node sends a release, like an expiry marker | No generated entries. But a suspended debtor, or one whose node has no payment key, never gets its money back. |
| The balance changes without an entry | Statements compute balances backward from postings, and would be wrong. |
| The ledger generates an entry | Chosen. The chain record stores it, since no block has it. |

Every position needs an ID. One derived from the transfer could be consumed in advance by a member, and the overlay cannot hold
one key twice in a block. Timeouts therefore come first in their chain block, and their IDs hash the parent's log root: no
earlier entry can have the ID, and a later one is a duplicate.

## The clock

Ledger time runs during a stall, when creditors see no reservation. The design advanced a second clock by at most 1 s per chain
block with an anchor under 12 s old. That clock would run slow on an idle ledger with sparse blocks. The rule now is to count
only the slots up to 12 s after the block's anchor. It keeps the bound, since a stall of any length costs a creditor at most
12 s, and it has one constant less.

Decisions do not check the deadline. Timeouts run first, so only a backlog above 2,000 lets a late decision in, and there is
still exactly one. This also lets the audit replay decisions without the clock. An export has no anchors, so the audit checks
that no timeout is early in ledger time, and cannot check that none is late.

## Finding the decision

A look-up at any node must go from a transfer to its decision, but the ID index has one key per position. Giving the decision
an ID derived from the transfer would break repeats by the caller's own ID. A sparse array file by position costs two fsyncs in the commit
path whenever two decisions are in different segments. The member history serves only the two parties. I chose a small derived
Pebble index, which exists only once the ledger has had a reservation.

The outbox ends at `reserved`, and the API follows the decision. Otherwise an hour's reservation would count as backlog, and
admission control would refuse other payments. Payment files wait for `reserved` between their stages for a similar reason: one
slow creditor in the first 128 rows would have held up the whole payroll.

## Proving the original of a return

| Proof against | Result |
|---|---|
| A certificate, as in a receipt | 4.4 KB and 67 signature checks per return at 100 signers |
| The log root of the batch's cited block | The log does not record references, so the audit could not replay it, and the router picks the reference after the proof is built. |
| The log root at a stated size, kept in the ledger state for the maximum lifetime | Chosen: at most 18,000 records |

An acceptance repeats its transfer's hash, accounts and amount, so a return proves the acceptance alone, not two entries.

I assumed that a pruned node could prove its own old entries. It could, but only in the checkpoint of that pruning step. Each
step now also keeps the siblings of the earlier frontier, at most 64 hashes. Entries that release 0.1.0 pruned may lack them,
and their return then gets 410.

The design kept returned totals on disk for 400 days, which needs a time for each position. They are now in memory and bounded by
count: beyond 8 million, the member with the most loses its oldest total, together with the right to return anything up to that
position. No total is ever forgotten while its transfer is returnable, and no member is pushed below an equal share (20,000
at 400 members). At 20,000 returned transfers a day the window is 400 days; if the ledger sees many more, move this table to disk.

## Smaller choices

- `closed` is a policy, and deletes nothing. A release thus always finds its account, and closing needs no rule about open
  reservations. It frees no memory, and a policy counts toward its member's account quota.
- Recalls and their refusals carry the same proof as a return, so no member can show another a recall of an invented payment. A
  recall is refused by its own ID: by the transfer's ID, a late refusal of an accepted transfer would have looked successful.
- The creditor's node does not accept a transfer whose memo it cannot read, since the acceptance signs the memo's commitment.
- An issuer can redeem founding balances, but not what another issuer has outstanding.

## Cost

Measured with `BenchmarkAcceptance` on one core, at a load average above 50: a reservation and its acceptance together took 16.0,
16.5 and 16.8 µs, about ten plain transfers in the same conditions. Each of the two writes seven records. That is 13% of a core if all
of 8,000 transfers per second need acceptance.
