# Recovering the member's history after a snapshot

**Status:** Partly replaced by [the recovery of own entries](own-history-recovery.md). Whole pages remain for entries from before protocol version 4, and as the fallback.

## Problem

A node that started from a snapshot never learned its member's earlier credits and memos, and reported `ready` without a
warning. One that fell back to a snapshot did so although a member without a role had the history, and then refused entries
that were still on its disk.

## Options

| Option | Verdict |
|---|---|
| Fetch blocks with the existing messages | Blocks have no outcomes. The node would have to execute from genesis in a second state, with a second account table and duplicate index. |
| Fetch only the member's entries, with inclusion proofs | About 1/200 of the bytes for an average member, but a peer can omit a credit. Balances do not expose omissions that cancel out, or an omitted rejection. |
| The same, attested by a third of the signers | Fails in the case that matters, where one member keeps all history and the signers prune. |
| **Fetch every entry, and rebuild the log root** | Chosen. One holder suffices, and it is not trusted for content or completeness. |

Only the last was built. Its cost is the gap's full size, about 500 bytes per entry. A commitment per member in the checkpoint
would remove that, and needs a protocol version. The rate was not measured; one page is in flight at a time.

## Decisions

- **Latest entries first.** Running balances follow backward from the current state, as they do in a commit. Forward, they
  would need the opening balances file, which a running node need not have.
- **Pages are proven in the node's own head.** A page has the subtrees to its left and right, so each is verified alone. No
  certificate of a past epoch is trusted, so retired keys have no power here. The pruning code's Merkle writer then archives the
  audit paths, which gives receipts.
- **The log is the only record of progress.** The stored gaps may be too large, and each start shortens them by the lowest backfill
  record. No second file has to change atomically with the log.
- **Earlier ranges stay in place.** An installation already left their chain records, heights and Merkle nodes in the files, and only forgot them.

## What I got wrong

I assumed that the log root authenticates a whole entry. A leaf has the position, the operation and the outcome, but not the slot,
so one peer could have moved a credit into another day's statement. Certificates around an entry only bound its slot, since a peer can omit
some, and headers do not say which operations got a position. The holders now confirm a hash of each page's slots: more than a
third of the signers, or else all of them. Two weaknesses remain where fewer signers hold the range. A sole reachable holder
can shift times within the gap, in order, and a Byzantine member that claims the range can stop the backfill. A leaf that includes
the slot would remove both, and this whole step.

## Pruning on a full disk

The reserve is allocated space in a file of size 0, so backups need no rule for it. My first version released it to any node
with a retention period. The test on a bounded disk showed that a restart with the old period then ran on the reserve, which would have left nothing
for the shorter one. It is now allocated again right after the pruning at the start, and a disk that is still full stops the node there.
