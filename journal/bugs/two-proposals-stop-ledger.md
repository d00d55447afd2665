# Bug: two-proposals-stop-ledger

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** Two proposals each removed one running signer. Their deciding votes were accepted at two nodes within one checkpoint, and no quorum was left.

**Cause.** The guard judges the final configuration at admission, and the ledger enacts against the one that the vote meets.

**Fix.** A vote for a nearly decided proposal is also checked together with each earlier proposal that is nearly decided. Only earlier ones count, so two never block each other, and one needs the votes of over a third to count.

This is partial. It does not cover more than two votes, or a tenth of the members' votes, that are in flight for one proposal, a concurrent `update`, or a signer that fails while the vote waits in an outbox. That needs a rule of a later protocol version: a vote enacts only if the members' roles, states, keys and addresses are those of the block that its batch cites.

**Cost.** A proposal waits for the enactment, withdrawal or expiry of an earlier, nearly decided one if the two together are unsafe.

**Tests.** `TestVoteIsRefusedIfItIsUnsafeAfterANearlyDecidedProposal`.

## Protocol version 3

A second tester (a model) stopped the ledger with three votes in flight (`concurrent-votes-bypass-combination-check`). On versions 1 and 2, every earlier proposal
with over a third of the votes now counts. Proposals with fewer votes remain, and the expected-failure script shows that on version 2.

In version 3, the ledger rejects an action that would enact a change of the members or their nodes if its batch cites a block before the last such change. The node
that accepted it has executed the cited block, so the guard's checks are sequential. The command signs the vote again, and the guard then refuses it or lets it pass.

| Option | Verdict |
|---|---|
| The vote counts but does not enact, as the report suggests | The log holds no references, so an audit could not tell which of two applied votes enacted. |
| Derive the cited time from the expiry, which the log has | A client with a lifetime of 5 minutes could enact nothing for 55 minutes after each change. |
| The vote takes no position | It would stay pending for an hour. |
| Clear all declarations of readiness at each change | Every signer would need its offline key again, and a voted change of node keys needs no readiness. |
| Any new epoch outdates a vote | Each of 400 members could delay a suspension with its updates. Only members with a role can now. |
| Reject with `FF01`, as the last check | Chosen. The audit replays each rejected action with the earliest reference that its expiry allows, which gives the same outcome and rate limits. |

**Cost.** A deciding vote that was signed offline before another such change must be signed again. A Byzantine signer can delay an enactment by one attempt per update that its limits allow.
A signer that fails after the guard's check is still not seen, like one that fails just after the enactment.

**Tests.** `TestDecidingVoteMustCiteTheLastChangeOfNodes`, `TestChainBlockEnactsOneChangeOfNodes`, `TestReplayReproducesAVoteWithAnOutdatedReference`, `TestCommandSignsARejectedDecidingVoteAgain`. The first two also assert the old behavior on version 2.

## Versions 1 and 2 without a new rule

No check at admission can close the race, since each node judges a state without the other's vote. But every version rejects a change whose `replaced_hash` is outdated. The command now
lists the roles of all signers and producers in a change that takes a role away, so the ledger enacts only one of two. Nodes of every release enforce that. The reproducer printed OK in three of three runs.

| Option | Verdict |
|---|---|
| Check against every earlier proposal | One Byzantine member could block a removal with a proposal of its own. |
| List only the members that open proposals name | It protects one order of enactment, and fails if both are opened at once. |
| List the roles of all signers and producers | Chosen. |

**Cost.** On versions 1 and 2, the second of two open removals needs a new proposal and new votes, even if both are safe. Each vote is about 65 bytes longer per listed member, and `list` names the roles that differ.

**Open.** A proposal of an earlier release's command, one that only adds signers, and one that would exceed 48 KiB list no other roles. The expected-failure script now proposes with 0.2.0.
A proposal also lacks a signer that was added after it. An independent tester (a model) stopped a ledger of version 2 that way, in three of three runs (`removals-around-new-signer-stop-ledger`).
Nodes could refuse votes for a proposal that lists all roles but that signer's. That was not built.

**Test.** `TestLedgerEnactsOneOfTwoRemovalsOfARoleBeforeVersion3`.
