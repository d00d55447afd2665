# One resolution of an ID

**Status:** In force. An ID of protocol version 4 has [only one outcome](one-outcome-per-id.md).

## Problem

Nineteen bugs had two causes. Readers took the last entry under a key for the state of its ID, although expiry markers share the key
space and an ID can be used again after the duplicate window. And each reader interpreted `FindEntry`'s "not found" and `PrunedError` by
itself, so missing history became an absence, an outdated state or the end of an attempt.

## Design

`Store.ResolveID` reads both keys of an ID, classifies each entry by its key and kind, and returns found, absent or unknown. An unknown
keeps what is known: the positions of entries that are not held, and where the known history starts. A position is enough to end an attempt
or to name a predecessor, so the node refuses only what it cannot know.

| Question | Option | Verdict |
|---|---|---|
| How to find an entry that a later one hides | The member history, and the positions that entries name | Built first, on the wrong guess that the ID index drops a replaced position. A third member's node still reported the last use of an ID. |
| | Every position in the ID index, and the member history before it | Chosen. The runs have always kept them all, so stored ledgers need no change. Retries within one window are skipped by their slots, unread. |
| An ID under which only a marker exists | Always 404 | Payment files look up the marker of protocol version 1 to learn of an expiry. They would have paid the row. |
| | `expired` if the marker holds no attempt | Chosen. It is true under both readings of the ID. |
| A pending attempt whose ID collides | Write its marker | That marker is a duplicate, or replaces the other entry for nodes of 0.2.0. |
| | Store the expiry in the node | Chosen. New attempts with such an ID are refused. |
| Records that wait for a backfill | Check them at each commit | A log of 60,000 old records would be read at each commit. |
| | Check them when a gap closes | Chosen. They also leave the row order, or they would hold up live rows on their account. |

The first version broke `audit export`, which asked for the receipt of the last entry by its ID. It now passes the position.

## Cost

A look-up or repeat of an ID with an entry also searches every older run of the ID index, as a new ID always did, and a pruning node its member history. This was not measured.

## What remains

Versions 1 and 2 let a marker take a payment's key, and so block that ID for one duplicate window. [Version 3](../../bugs/revoked-key-consumes-ids.md) does not.
