# A repeated `promote-secondary` demoted the node

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** During a stall, the command was interrupted and run again. Both actions became final, it exited with 0, and the dead machine stayed the primary.
The runbook's next step, `remove-secondary`, then removed the healthy node.

**Cause.** A promotion exchanges two roles, and each run signs a new ID. The command's guard read only the final state.

**Fix.** Under its lock, the outbox refuses a promotion, a removal or an update of a node while another promotion of that member can still execute.
It also refuses a promotion that cites a block before a final one, which covers two files that were signed offline.
A removal that cites such a block is accepted, because an offline key may sign a promotion and the former primary's removal together.

**Limit.** Two promotions that are pending at different nodes both execute, since only a new protocol version could reject one.
That needs neither `--force` nor signed files: with three nodes, a promotion that is pending at a failed secondary executes at its return, and demotes the node that was promoted meanwhile.
See [stranded-update-changes-promoted-node](stranded-update-changes-promoted-node.md).
The command now compares the primary before and after its action, and exits with an error if it is unchanged.

**Regression.** An independent tester (a model), testing promotions and the runbook, found that this comparison reported a successful promotion through HAProxy as reverted. The advised rerun then reverted it.
The primary restarted in its new role, so the state came from a secondary that had not committed the promotion. After every action, the command now polls for up to 30 s until the state includes the action's position.
`TestPromotionSucceedsIfAProxyFailsOverToALaggingNode` fails without that.

**Rejected design.** An ID derived from the epoch would make the second run a repeat. But any member's update changes the epoch, and the thief of a payment key could use up that ID in advance.

**Cost.** The second run exits with an error instead of waiting for the first action.

**Tests.** `TestNodeChangesAreRefusedWhileAPromotionIsPending`, `TestPromotionThatWasSignedBeforeAnotherIsRefused` and `TestCommandFailsIfAPromotionAtAnotherNodeRevertsItsOwn`
fail without the fix. `TestExpiredPromotionBlocksNoOther` shows that the refusal ends.
