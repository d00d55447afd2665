# Expiry as an outcome

**Status:** In force.

## Problem

An expired attempt had no position, so that its ID could be tried again. A separate [marker](expiry-markers.md) recorded the expiry, and only the debtor could sign it.
Each case in which the debtor's payment key was unavailable got its own mechanism: forwarding from other members' nodes, markers under the identity key, proofs that
limited that key, and 70 minutes of grace for retired keys. Each let a key that should be powerless consume an ID. Four known issues, each with a script that reproduced it, came from
that: `identity-key-consumes-ids`, `revoked-key-blocks-id`, `revoked-key-expires-future-id` and `replaced-keys-expire-future-id`. Expiries without a marker had events that only one node
knew, and a restore repeated them.

Once [an ID has one outcome](one-outcome-per-id.md), nothing needs the ID to stay unused.

## Options

| Option | Verdict |
|---|---|
| Keep markers, and narrow the grace further | Two releases did. A marker is a second signature, so some key must be trusted after the payment key is gone. |
| Let the ledger generate the expiry | It does not know an operation that reached no block. |
| Give every late operation an entry | A replay after the duplicate window would give a paid ID an `expired` entry and a `retry_id`. |
| Give it an entry only while its batch cites the newer half of the window | Chosen. The attempt's own signature is the authority, so any node that holds the batch can finish it. |

The change, together with [dated IDs](dated-ids.md), removed 976 lines of source and added 646. The estimate was a removal of 630. Version 3 still needs markers under the payment key,
and their execution stays for replay.

## Why a replay is safe

A batch that cites time R gets entries until R + W/2, where W is the duplicate window. An entry from R − W/2 on is in the window for all of that time, so the ledger discards its ID.
Older entries are the signer's responsibility:

- A node refuses a batch that holds an ID with an older entry. The first design lacked this: an ID paid at hour 0, signed again beside a new one at hour 13, and replayed at hour 24.5, expired.
- The outbox signs expired operations itself, citing the checkpoint at which it found no entry. The router signs all others, but its reference can be a snapshot later.
- The outbox signs nothing across a gap in its member's history.

## Wrong guesses

- **Every kind expires.** A token revocation and a fence have fixed IDs, so an expiry would block them forever. They and cancellations only prevent payments, so they execute late.
- **All forwarding can go.** A removed node can neither reach a producer nor read the ledger. Its handoff stays, but only under the registered payment key.
- **The router simply keeps resending.** After a long stall, all expiries would then leave at once, ahead of new transfers. The outbox's pacing of markers now paces them.
- **Local expiry events are redundant.** On a read-only ledger they were the only way to read an expiry of version 1, since a look-up needs a current checkpoint. The listing now has those.

## What it costs

Without a registered payment key, an attempt stays `pending`: nothing else tells the member from a thief. The attempts of a removed member, and actions under a replaced administration key,
can get no entry. The node stores their expiry itself, and sends no event.

A client's batch at another member's node gets no outcome after a change of the payment key, until the client signs it again. Release 0.3.0 finished it, and `mixed-faults` shows the
difference. To the debtor, that node's copy looks the same as one that a thief signed later, which was `revoked-key-expires-future-id`. Nor can that node report `expired`, since the new key can still pay
the ID. It responds with 409 instead. The first version forgot the attempt at that point, so a look-up went from `pending` to 404; the node now stores it.

A transfer that only a replaced node holds cannot be finished after a change of the payment key, because a thief has all of that node's keys. That node now responds with 503 and names
the repeat at another node. It learns of its replacement from the handoff. After 7 days no handoff is accepted, so a node of a member with several also does so once its checkpoint is older than the maximum lifetime.
