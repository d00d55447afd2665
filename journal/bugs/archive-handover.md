# Lost history after committee changes and outages

Each needs a rare event. An independent test of [the archive](../decisions/storage/archive.md) found the first three by reading the deletion rules, and the last on real nodes.

## The members remove the committee that they replace

One proposal made four subscribers the signers and producers, and removed the former four. Keepers fetch an incomplete chunk only once per quarter of the merge depth, and no node connects
to a removed member. On nine real nodes, 583 of 1,938 entries stayed unavailable, although the removed nodes ran for another 10 s and the manual asked for less. Each party still had its own
memos, but nobody else did, and a subscriber's pruning would have ended every export from position 0.

The node now refuses a change that leaves at most a third of the signers of any epoch of the last merge depth. One of the remainder is honest, and has every whole block.
A suspension is not limited, and keeps the connection. Keepers also fetch the ledger's end as soon as the holders change, and ask the former holders too.

| Rejected | Reason |
|---|---|
| Refusing a removal while an inventory shows entries that only the removed member holds | A member could prevent its own removal by claiming history that an earlier release has pruned. |
| Dialing removed members for the archive | Their operators have no reason to keep the nodes running, and the transport would need another kind of peer. |

## A node returns with the last copy, and deletes it

The stored confirmation applied at every start, and polls pause while a node is syncing. A node that returned after a long outage therefore pruned on the word of keepers that had since lost
their copies. The manual's advice for unavailable entries, to start every node that may have them, triggered exactly that. On seven real nodes it deleted 512 of 700 entries, and none after the fix.
A first attempt showed no loss: the other nodes were running, and with a merge depth of 8 s a poll takes 2 s instead of 5 minutes.

A confirmation now expires one merge depth after its poll, and the stored one counts as expired. The node copies what it prunes until the next poll. With less than 1 GiB free it still uses
an expired confirmation, because it could not start otherwise: enlarge the disk of a node that may have the last copy first.

## A segment is split between former and new holders

A former holder prunes its later, filtered blocks without a copy, so it can prove its entries only in a ledger size up to their end. A keeper asked for a proof at the end of its own missing range,
and never went on to the part that the new holders had. The segment stayed unconfirmed, and no export could read it. The keeper now continues at the end of a source's range, whose chunk supplies the missing root.

The first reproducer passed without the fix: a keeper that is itself a holder of either time completes the segment for the others. So this needs keepers without a role that download nothing for a retention period.

## A node was down while the committee changed

A node that returned after the former signers had stopped stayed `syncing` in both runs, which lasted about 200 s. Before subscribers, any peer could serve it the blocks up to the epoch's end. The new holders
have only filtered blocks of that time, so it needs a snapshot, but it asked only the signers that it knew. If those do not respond, it now asks two other peers for later epochs. The same runs then
took 42 s with a retention period and 125 s without, of which 120 s are the waits for history that the signers claim.

## What passed

Thirteen members and two secondaries ran on `"share"` with the shortest retention period, under load. Four members claimed every range, and falsified archive pages, recovered entries and filtered blocks; one signer of each
committee also attacked consensus. The whole committee changed, all processes were killed at once, and six members and both secondaries lost their disks. Each party then had the memo of each of its final transfers in its events
and statements, and exports from position 0 passed the audit. Killing a process drops no unsynced write: only the package's tests do that.
