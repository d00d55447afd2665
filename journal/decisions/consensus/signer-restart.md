# Signer restart

**Status:** Partly replaced by [slot votes](slot-votes.md). The vote log, the query and the recovery are in force. The margin is now two views, and needs a notarization.

A signer that forgets a vote is Byzantine. Yet a power loss on all nodes must cost only seconds, and a signer with an
empty disk must return without an operator.

## Options

| Option | Why not |
|---|---|
| Trust any log that parses | An old backup parses. |
| Always wait for a quorum of other signers and skip 3 views | After a power loss on all nodes, nobody could certify those views. |
| Require a new key after every lost log | Safe, but each disk failure needs a governance vote. |
| Query at every start, and recover only on evidence of loss | Chosen. An unrevealed rollback remains unsafe beside a full Byzantine third (`UNREVEALED_ROLLBACK`). |

## What recovery needs

`spec/check` finds two conflicting finalizations when any one of these rules is removed. With all of them and two
lost logs it finds none in 10.5 million states (3.6 million with epochs).

| Rule | Reason | Macro |
|---|---|---|
| First voting view = highest certified view + 3 | A vote in v needs a certificate for v - 1, whose honest voters hold only v - 2. | `RECOVERY_MARGIN=2` |
| Count only replies from signers that are not recovering | A second wiped signer reports too low a view. The code also excludes one below its first voting view. | `BREAK_RELIABLE_REPLIES` |
| Do not finish while the anchor ends the epoch | The signer may have voted in the next epoch. | `BREAK_RECOVERY_EPOCH_END` |
| Hold every skip certificate above the anchor first | A reply can reveal a later view without the notarization that ended the epoch. | `BREAK_RECOVERY_CATCH_UP` |

The design counts the 3 views across an epoch boundary. I replaced that. Once the last block is finalized, a different
committee can pass any number of views while the old signers still answer from the old epoch, so no fixed margin is
enough. Instead the signer asks the next committee whenever the epoch may have ended. If the justified anchor does not
end the epoch, no finalization of its end preceded the start, so the signer has no vote in a later epoch.

## The log

- A signer logs every certificate of an open view, about 9 KB per view at 100 signers. Choosing those that justify each
  vote would save little, and the margin of 3 depends on never missing one.
- Votes are keyed by epoch and view, apart from the current epoch's state, because the log can be ahead of a restored
  ledger (`TestLogAheadOfTheLedger`).
- The truncation point does not move during the restart query. Otherwise catching up would close the very views whose
  votes prove a rollback.
- An own signature that the log lacks starts recovery if its view can precede the restart. In a later view it means a
  second live process, which recovery cannot stop, so it only raises an alert.

## The override

An override that only set a first voting view would not work: the stalled view usually holds the signer's own forgotten
votes, and the first reply would start recovery again. So an overridden signer still queries, and adopts those votes
into its log. The operator names no view and cannot name a wrong one.

## Members that are no signers

Recovery ran only for signers. A member that lost its log while it was none could therefore never declare `ready`, and a
committee with too many such members could not be enacted. The refusal was right: they could not have recovered in the new
epoch either, because that needs a quorum of its other signers.

| Option | Verdict |
|---|---|
| Trust the log in an epoch that the process entered as a non-signer, since it "started after the process" | Unsafe. A node cannot tell a new epoch from one that it replays. A signer of epoch 1 that is wiped again starts in epoch 0, as a non-signer. With this rule, its first voting view was 1.0 after it had reached 1.38. |
| Compare the epoch's first slot with the start time | Not built. Safety would depend on a clock. |
| Run the signers' recovery against the current committee | Chosen. No new rule, record or message. |

The existing argument never uses that the asking member is a signer. Replies carry the process's nonce, so they follow
its start. If the epoch's end was finalized before that, a quorum of reliable replies includes an honest signer that cast
that `finalize`, and its anchor ends the epoch. Recovery then waits for the next committee. Otherwise no later epoch existed
at the start, so no lost vote is in one, and the first voting view closes the current and all earlier epochs. A second wipe
removes the record, and the argument starts again.

- The member does not count as resumed. It still queries when it becomes a signer, which can expose an old copy of the log.
- A restart reply now gives a non-signer the skip certificates too, so that the rule is exactly the one that `spec/check`
  searches. The model itself has no changing committee.
- A listed signer without its consensus key does not recover, because that key may be voting elsewhere.

`TestSecondWipeDoesNotRecoverInAnEndedEpoch` holds a quorum of the old signers in the ended epoch, and lets only them answer.
It fails with the first option, and without the check for the epoch's end. `TestRandomWipesOfAChangingSigner` passed 500
seeds, but at its default of 60 it detects neither fault.

## Relayed votes

With relays, only 15 of 100 signers hold a vote until its certificate or its fallback. The query ended with the first 66
replies, so 33 fast liars and 33 honest signers that were no relays could hide it. In
`TestVoteThatOnlyASlowRelayHoldsIsNotContradicted`, the signer then cast a second `notarize` in one view.

| Option | Verdict |
|---|---|
| Require the relays' replies | They may all be down or lying, which would stall an exact quorum. |
| Skip 3 views if a quorum of other signers says that it votes | Liars can say so and then stay silent. |
| Cast only `skip` in the first 3 views | Prevents a second `notarize`, but can contradict a lost `finalize`. Every power loss would also start a long tie-break window. |
| Let relays resend the votes of a stuck view to all | Costs messages in every stuck view, and a restart can be faster. |
| Wait for every connected signer, for 500 ms + 2Δ after the quorum | Chosen. Silent signers cost about a second. |

The first version skipped every signer that was not live yet. After a real start the nearest quorum replies before the
farthest handshakes end, so the wait did not cover the case for which it was built; its test had all signers connected from
the beginning. For 2 s after the start, the dial timeout, every signer now counts as connected
(`TestVoteOfARelayThatIsStillConnectingIsNotContradicted`). A restart beside a signer that is down thus also waits about a
second. The test that unreachable signers cost nothing now delivers its replies after those 2 s.

This narrows the assumption and does not remove it. If no holder replies, the signer sees exactly what it sees after a
power loss that those holders did not survive, and in that case a quorum may need its vote.

## Evidence

`go test ./internal/finality -run RandomFaults -seeds 3000` passed: 9 nodes, 3 epochs, up to 2 liars among 7 signers,
loss, partitions, power losses and a repeatedly wiped signer. It checks that no vote leaves before its fsync and that no
honest signer contradicts itself. With two liars *and* a wiped signer it checks safety only, since the remaining four
are no quorum. In `TestPowerLossOnAllNodes`, finality resumes within 3 simulated seconds in each of 100 power losses.
