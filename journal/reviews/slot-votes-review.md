# Review of the slot votes before version 2 is frozen

The review was done by a model that had not written the code. It assumed a safety bug, rebuilt the argument from the
code, and looked for a step that the code does not guarantee. It found no way to finalize two conflicting checkpoints.
It found that one Byzantine producer could stop honest nodes, and that one safety rule held only by accident.

## The safety argument

At most a third of the signers are Byzantine. Delay is arbitrary, and a node may crash at any point.

| Step | What guarantees it |
|---|---|
| 1. An honest signer casts one notarize vote per position, so a position has one notarization. | `History.PermitsNotarize`, and `voteLog.hasConflict` |
| 2. After `finalize(p, X)`, each of its notarize votes extends a held notarization at or above p, and below the vote. | The lock. The machine looks the justification up among its own certificates, so neither the fork choice nor a header can forge one. |
| 3. Before `finalize(p, X)`, each of its notarize votes above p extends X. | `History.PermitsFinalize` |
| 4. So every notarization above a finalization extends it. | Quorum intersection, and induction on the position |
| 5. An epoch has one end. | By 4, and because no candidate passes an epoch's end (`executeForVote`). That end may be finalized at several positions, which all give the next epoch the same anchor. |

`Extends` is used only as a requirement in 2 and 3, so a pruned or missing block can only withhold a vote. Nothing relates
a position's slot to a clock or to its block. That is why clock steps, strides, capped candidates, contested mode and
nominations cannot affect safety: they all end in `castSlotNotarizeVote`. Skip certificates prove nothing about finality.

Steps 1 to 3 need memory:

- **A crash.** A vote, and every certificate before it, is synced before the vote is sent or counted.
- **Compaction** at t forgets votes below t. No vote is cast below t, which keeps 1 and 3, and the lock is at least t, which keeps 2.
- **A lost log.** Suppose that the signer voted in view w. It entered w on a certificate whose voters were in w - 1 or
  later. A quorum of other signers' replies includes an honest one of them, so the resulting view V is at least w - 1, and
  V + 2 is above every lost vote. The signer then acts as if it had compacted there. A replier that has lost its own
  log counts only once it has reached its first voting view, which is above every view that it was in.
- **A lost log with votes of the next epoch.** Then the epoch's end E was finalized at some p, and an honest replier
  voted for that. If it remembers, its anchor is E. If it has recovered since, its view is above that of p, so any
  notarization in view V is above p, and is E. So recovery must see an anchor in view V that is not an epoch's end.
- **A restored log** that no reply exposes, and an override, count toward the Byzantine third.

The switch from version 1 is an epoch's end. Votes name their epoch, an epoch has one version, and `History` reads only the
votes of its epoch.

## Findings

| Fault | Effect | Fix | Test |
|---|---|---|---|
| A producer selected a parent by comparing anchor positions, whereas validity also compares the blocks. Uncertified anchors let two blocks share a position. | A Byzantine block made an honest producer's next block invalid, which is a fatal error. It needs only a notarization whose block the victim lacks. | Both use `dag.CanFollowAnchor`. | `TestProducerDoesNotExtendFalseAnchorAtItsOwnPosition` |
| The reservation clock trusts a header's anchor slot, which could be false. | By reasoning: during a stall, a Byzantine chain keeps the clock running, a Byzantine nominator finalizes it, and open reservations time out. | An anchor above every notarized slot needs its certificate. | `TestAnchorAfterEveryNotarizedSlotNeedsItsCertificate` |
| The design and the model lacked "an anchor in view V" in the recovery rule. The code had it only because it called version 1's search for skip certificates on packed positions. | None yet. Without it, Spin finds a signer that recovers in an epoch which it has left, and could vote twice in the next. | `mayEpochHaveEnded`, and the same rule in the model | `TestRecoveryWaitsForANotarizationInTheCurrentView`, `BREAK_RECOVERY_CATCH_UP` |
| Tallies were pruned only by a voting signer. | A signer whose recovery waits during a stall kept a tally for every slot that a Byzantine signer voted at. | Votes trigger the pruning. | `TestTalliesStayBoundedWhileRecoveryCannotFinish` |
| Only skip votes postponed the next grant of a view request. | Each signer that got the certificate before the votes granted two more views at once. | Entering a view postpones it. | `TestViewChangeWithoutVotesDelaysTheNextGrant` |
| A turn has up to 16 rebroadcasts, but they shared a producer's few assemblies. | With 4 assemblies, the fourth incomplete rebroadcast evicted an honest producer's own block. | A separate limit | `TestRebroadcastsEvictNoBlockOfTheirTurn` |
| The status showed packed positions, and `voting` for a recovered signer whose lock was above every notarization. | Inexact numbers in JSON clients, and a stall without a reason | Separate fields, and a reason | `TestStatusFollowsRecoveryWithoutPackedPositions` |

A wrong guess: the accidental recovery rule first looked like a liveness bug, since it makes recovery wait after every view
change. Removing it would have been the safety bug. Working through two lost logs showed why, and the model confirmed it:
3,634,213 states without a violation with the rule, and a counterexample after 264,817 without it.

For the reservation clock, bounding the anchor's slot by its position's slot was rejected. A false position in an earlier
view can have any slot, and a Byzantine signer can request a view change. The chosen limit left
`simulate --scenario byzantine --behaviors adapted --nodes 31 --seeds 4 --duration 40s` at a p99 of 1.63 s.

## A block signed twice in the simulator

Seed 3426 at commit 17a4905 reported that member 0 signed two blocks for slot 27. It signed the first at 5.40 s. At 5.44 s
its disk was replaced by a copy from 5.12 s. The four other members had wrong clocks, and at 7.35 s they
moved its time back by 2.44 s. It signed the second block at 7.86 s, and did not hold the first.

The checker was wrong. The node had no record of the slot, and its clock and the signers agreed that the slot was new. That is
the excused case of a clock ahead with a lost disk, except that the wrong clocks were the others'. Refusing every slot
below the earlier time would idle a producer for as long as its clock had been ahead, and a repeated slot does not affect
safety. The checker now also excuses wrong clocks of more signers than may be Byzantine. In exchange, it requires the disk
to be lost between the two blocks, and not at any time.

## What found nothing

- `TestSlotVotesAreSafeUnderAnySchedule` runs three real machines against a signer that casts every vote, with arbitrary
  candidates and justifications, missing blocks, restarts, compaction and lost logs. 1,200 runs with 8,351 finalizations had
  no conflict. It catches four of six mutations within 100 runs: no lock, no extension check, no check of later votes, and
  no history after a restart. It misses a recovery margin of 1 and a missing recovery lock, so unit tests fix those values.
- `TestRandomFaultsWithSlotVotes` has partitions, power losses, lost logs, changing committees and the switch from version 1,
  and requires finality afterward. 60 seeds pass.
- With the fixes, seeds 5000 to 5199 of the simulator's `random` and `adversary` scenarios pass in version 2.
- Determinism, by reading: a header's validity uses its epoch's rotation and limits, and neither the stride nor a clock. The
  order uses only headers. Local knowledge of anchors decides when a block is accepted, but never that it is invalid. The entry
  quota, the memory pools and the attempt rules use only the ledger time and ordered tables. The state store was not reviewed.

## Limits that remain

These are by reasoning, and none is measured.

- A recovered signer needs a notarization by the others in its first view. If too few remain by then, it takes an override.
- An overridden signer adopts a revealed finalize vote. If no signer holds that notarization or a higher one, it cannot notarize.
- A Byzantine signer can have two view changes granted in every `viewChangeInterval`, each of which drops the notarize votes in flight.
- Views rarely change, so a second process with a signer's key usually starts a recovery, and not only an alert.
- During a stall, the fork choice and `ConfirmBlocks` take time in proportion to the unfinalized blocks, and the vote log
  grows by a vote per turn.
