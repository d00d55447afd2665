# No deletion or removal without a current copy

**Status:** In force.

[An earlier test](../../bugs/archive-handover.md) left two known ways to lose history, and one wrong answer. All three had a caveat instead of a rule.

## A full disk

With under 1 GiB free, a node deleted on a stored confirmation of any age, because it prunes before it connects: its other components would fill the space that the reserve has freed.

| Option | Result |
|---|---|
| Drop the exception only | The node copies what it prunes, fills the reserve, and cannot start. |
| Start the node's transport early | Not built. Its handler needs consensus and the outbox, which write, and peers would count a node that ignores them as live for as long as it prunes. |
| A transport for one poll, closed before the pruning | Chosen. It handles only the archive's messages, and also responds, since the keepers' disks may be full too. To the peers it is a restart. |

The poll asks all peers at once. A dead peer costs 10 s, or 20 s if nothing is confirmed. The file `archive/confirmed` had no other use, and is gone.

Writing the test for absent keepers showed a second problem: the copies of a failed attempt would use up the reserve, so that the next start, with the keepers back, could not even open its stores.
Pruning at the start now stops before a copy that would need the reserve.

The price is that a node which was down while the members changed gets no confirmation, and needs a larger disk. So does a keeper: no retention period frees its share.

`TestShorterRetentionRecoversANodeWithAFullDisk` had been narrowed to a signer that was on `"share"` from the start. It again starts with the default setting and covers a node without a role, as in release 0.3.0,
and now also a start without keepers. That node is a secondary: a plain member that keeps no part of the first segment needs nine nodes.

## A change of the committee

At finality, a quorum of the signers has each memo on disk, and none of them prunes it unconfirmed. We first suspected the pruning, but the holes were elsewhere:

- The advice was to keep a former holder running until the status showed no unconfirmed entry. The status omitted the last 20 to 40 minutes, so it showed none at once.
- Keepers learned the former holders by watching the change. One that restarted, as every new signer does, had to wait for its first poll: up to 5 minutes with 400 members.
- The removal guard counted 20 minutes, whether or not the keepers had fetched anything.
- Nothing kept the members from removing all keepers of an old segment at once. The new keepers could then not reach them. With 400 members, the removal of 100 and a Byzantine third,
  one segment in a million would lose every honest keeper, and a year has 100,000 (calculated).

The rule is now that **a node's copy is needed until keepers that stay have it**. A *handover* starts when a node loses its last role, and follows from the stored epochs alone. Keepers fetch the entries before it first, from the holders
of each entry's epoch, without waiting for a poll or a parent. The former holder reports its unconfirmed entries at once. A removal is refused while a range is at no more than a third of its remaining keepers,
if it takes two thirds of that range's signers, or a member that holds the range while too few of those signers do.

| Rejected | Reason |
|---|---|
| Finality waits for the keepers | It would close the window, but 7 of 20 keepers, who need be no signers, could then stop the ledger. Delaying only the change does not help: its last block is again only at the former signers. |
| A former holder ignores SIGTERM until then | A stopped node loses nothing. Only erasing its disk does, which no program prevents. |
| Refusing a removal if it takes two thirds of all claimed copies | A Byzantine third claims everything. |
| Trusting the claim of the member to be removed | It could claim history that release 0.3.0 has pruned, and no flag overrides the guard. It must now serve a random entry. |
| Polling all peers at once after a change | It only shortens the report, and costs each node 13 MB after a year (calculated). |

So one assumption remains: of an entry's two parties and the honest signers of its epoch, one keeps its disk until an honest keeper has fetched the entry. Faulty keepers alone can end a handover for one segment in 1,100,
but the honest ones fetch at the same time, and a removal still waits for 20 minutes. If an epoch's entries are really lost, a third of its signers can only be suspended.

Nine real nodes on `"share"` with a merge depth of 20 s changed the whole committee under load. The former holders erased their disks as soon as their status showed no entry in handover.
That took 7.6 s, and 7.4 s from the restart when all nodes were killed right after the change (one run each). Each of the five other members then had all its memos, a wiped party recovered, and its export passed the audit.
Most of that time is the poll. It was not measured with 400 nodes.

### A review of the removal guard

Reading the guard again found two faults. Each has a test in `handover_test.go` that failed before its fix.

| Fault | Fix |
|---|---|
| A sample that the node could not verify counted as served. A member could therefore prevent its removal for good, by claiming a part of lost history that ends where no node has the root. The first test had claimed the whole ledger. | The guard obtains a root as a keeper does: from the page at the claim's end, or else at the segment's end. |
| The samples of all removed members shared one timeout, in sequence. A silent member used it up, and the next one's real copy then counted as refused. | The members are sampled in parallel. |

Counting every unverifiable sample as refused was simpler, but would let a node that lacks one root remove an honest last holder. A member that really has the last copy, and serves only samples, can still only be suspended.

On nine real nodes, all four former holders lost their disks as soon as one reported no entry in handover, and every memo survived (two runs). In other runs, the guard permitted the removal of lost members.

## `available_from`

A 410 named the state store's base, whatever the request. A client that continued there skipped what the node could serve: 1,545 entries in the run that showed it. Three kinds of request had that fault.

| Request | It now names |
|---|---|
| Ledger page | The first later entry that the node obtains. It tries up to eight starts of claimed ranges, since a claim can be false, and then the next confirmed and the next local one. Before its first poll it cannot tell, and responds with 503. |
| Another member's events | The next range that the node kept from before a snapshot |
| Own entry in a gap | The end of that gap |

## History that every node of release 0.3.0 had pruned

Five real nodes paid and pruned on release 0.3.0, upgraded, and activated version 4. One then lost its disk, after a duplicate window of 40 s. The first two runs proved little: the snapshot still had the old IDs,
because it drops them in chunks of 65,536, and the window pauses while the ledger is idle. In the third, look-ups, statements, events and pages got 410 with the right position, and a file and two old IDs were refused.
**A third ID paid again.** It was a UUID of version 7 that version 3 had paid 190 s before its stated time. [Dated IDs](../payments/dated-ids.md) had listed that case as outside their argument. A client that takes its local time for UTC makes such IDs.

| Option | Result |
|---|---|
| A margin after the gap | It covers only that much error, and refuses new IDs for as long. |
| Only IDs dated near the present | It narrows the case, and refuses the repeats that follow a lost disk. |
| The latest time of any old ID, in the state | Exact, but nobody can compute it for history that is lost. |
| No trust in an ID's time while the missing history precedes version 4 | Chosen. It is the rule of version 3. |

That has two costs, both only on an upgraded ledger. A wiped node without a backup pays only after it has backfilled the entries from before the activation. A node that has pruned those IDs refuses other members' client-signed batches.

If the history is lost for good, no node can tell such an ID from a new one, and the member could never pay again. So `history.accept_unverifiable_ids`, with which such a member already runs release 0.3.0, stays. It now admits only dated IDs,
and only the member's own. `restore --fill-gaps` with a backup of release 0.3.0 closed the gap in every run, and each repeat then got its first outcome. A refused file now also says that the backfill is stalled.
[A suffix in the ID](../../bugs/unverifiable-id-pays-twice.md) has since replaced that setting.

In an independent run on an upgraded ledger, a wiped node refused three old IDs, one of them dated ahead, and paid again by itself after its backfill. On a ledger that began on version 4, a wiped node paid a new dated ID during its backfill.
A node of release 0.3.0 that relied on the setting could not pay between its upgrade and the activation, which neither the changelog nor the upgrade guide had said.
