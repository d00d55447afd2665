# Expiry markers

**Status:** Replaced by [expiry as an outcome](expiry-as-outcome.md). Markers are still written on protocol version 3, and replayed.

## Problem

Only the outbox remembered an expiry. After a lost disk or a restore, a repeat without `expires_at` got a fresh default
expiry and paid, although the node had answered `expired` and the bank may have paid again under another ID.
`TestRepeatOfExpiredTransferDoesNotPayAfterLostDisk` showed that with real processes.

The interface limits the designs. `expires_at` is optional, an expired attempt has no position, and its ID stays usable
with a later explicit expiry. A wiped node must accept new IDs, so it has to tell them from the expired ones.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Require `expires_at`, always or after a lost disk | Breaks the interface. An old copy of the disk also looks intact. |
| Consume the ID with a rejected entry | The attempt gets a position, and no new attempt is possible. |
| Renew a default expiry forever | A payment could execute days late, and a repeat that omits its explicit expiry would still pay. |
| Replicate the expiries to peers | A second replication protocol, with its own catch-up and retention. |
| One entry that lists 4,096 IDs | 250 entries per million, but a snapshot has no entries, so a node that joins from one forgets them. |
| Answer first, and write a marker afterwards | Keeps the old latency, and the fault until the marker is final. |
| One entry per expiry under a derived ID, final before the answer | Chosen. The duplicate index, snapshots and retention carry it unchanged, so an expired ID is remembered as long as a paid one. |

## Details

- The marker's ID is the expired ID XOR a constant. A hash would need a second map from markers to waiting attempts.
- A wiped node answers 422, not `expired`. It may also have forgotten a later attempt that is still in transit, and it no
  longer knows the content.
- A marker needs the payment key, so the attempts of a suspended member stay `pending` until it is reinstated. Answering
  without a marker would keep the fault for them. Exempting markers from the authority check would let a suspended member
  write to the ledger.
- Markers wait for a checkpoint that is at most 30 s old. During a catch-up, each would expire in transit and be signed again.
- Client-signed batches get none: a repeat of one carries its expiry.

## Cost

The accepting node makes a second index look-up for a request without `expires_at`. It was 0.85% and 0.94% of two CPU
profiles of `BenchmarkSubmit/bulk_400B`, or 0.3 µs per transfer. Four alternating runs gave 33.9 to 36.4 µs before and 31.7
to 40.7 µs after, and six more gave 31.5 to 38.4 µs after. On a ledger that is older than the duplicate window, the look-up
also reads one page per run outside the window, which was not measured. Other nodes pay nothing for a transfer that executes.

Five members each submitted 200,000 transfers with a short expiry while all four signers were down. The nine nodes shared
four cores. The runs alternated, and times are from the signers' restart.

| | Before | With markers |
|---|---|---|
| Until 500 sampled transfers were `expired` | 2.6, 3.2, 2.6 s | 18.5, 21.5, 14.9 s |
| Another member's slowest transfer meanwhile | 0.61, 0.60, 0.60 s | 0.88, 1.46, 0.72 s |

## Tests that changed

`TestExpiryNeedsACheckpointAndSurvivesRestarts` required a ledger of one transfer. It now requires exactly the two markers
and that transfer. Both history checkers accept a marker only for an ID that the load sent.

The promise check still expected a transfer's memo on a marker, and failed whenever the debtor's node served a ledger page
with one. It now requires that a marker has none (`TestExpiryMarkerMustHaveNoMemo`).

## Formats

Operation kind 7 is a new value in batches, blocks, the member history and exports. No layout changed, and the protocol and disk
versions stay 1 because nothing is released. A build from before the markers cannot decode a block that holds one. The
fixture in `internal/compatibility` is still what this version writes for its operations, but it holds no marker, so
`TestVersion1ExpiryMarkerIsUnchanged` fixes a marker's ID and bytes.

## Markers without the payment key

A bank revokes its payment key in an incident, and may take days to set another. Its expired attempts stayed `pending` that long, so it could not
refund them. Version 2 already let an identity key sign markers, but a node used that only if it had no payment key at all. It now does
whenever the ledger does not list its key.

Selecting the key was not enough. A batch has one signature, and after a restart the router put a marker into the same batch as transfers that wait for a key.
It now separates the two while it lacks the payment key.

A suspension still keeps attempts `pending`, which is true: they are unpaid, and not yet safe to refund. `expired` promises that no attempt at
another node pays after the reinstatement, which takes an entry, and a suspension exists to stop a member's entries.
