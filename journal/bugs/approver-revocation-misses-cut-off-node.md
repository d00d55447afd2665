# An approver's revocation succeeded while a cut-off node held its approval

**Found by** an independent tester (a model), testing a record of clients.

**How it showed.** A token approved a payment at a secondary that was cut off. Its revocation at the primary succeeded, and the payment was final 23 s later.

**Cause, fix and cost** are those of [returning-secondary-hides-forgotten-approval](returning-secondary-hides-forgotten-approval.md): the revoking node took its own approvals for all.

**Test.** `TestVersion4RevocationOfAnApproverNeedsTheIntactApprovalsOfEveryNode/a_silent_node`.
