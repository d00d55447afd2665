# A returning secondary hid a forgotten approval from its approver's revocation

**Found by** an independent tester (a model), testing the fixes of revocations. Release 0.4.0 does the same, and the fix of [forgotten-approval-pays](forgotten-approval-pays.md) missed it.

**How it showed.** While the secondary was stopped, a token approved a counter leg at the primary, whose tokens directory was then lost or restored. After both had started, the approver's revocation succeeded, and the leg paid.

**Cause.** The node assumed that another node has every approval. A token's creation waits for every node of the member, but an approval does not.
The same mistake let a revocation succeed at the secondary while the primary was down, and let a reserved transfer under a forgotten approval or descendant outlast the 503.

**Fix.** In protocol version 5 the leg [states its approver](../decisions/security/fences.md#protocol-version-5-every-token-that-an-operation-depends-on), so the fence ends it.
On version 4, each complete export of the tokens ends with the time at which its store began or was restored. An approver's revocation succeeds only once every other node has sent such an export, and no store is newer than the approver,
or `max_lifetime_ms` later. It also names each reserved transfer from that time whose token or approval the node lacks.

**Rejected.** Letting an approval wait for every node would stop approved payments whenever a secondary is down.

**Cost.** On version 4, an approver's revocation takes effect but gets 503 for up to `max_lifetime_ms` while another node of the member is down or runs release 0.4.0, and after a new secondary has started.

**Tests.** `TestFenceEndsWhatALostTokensDirectoryRecorded`, `TestVersion4RevocationOfAnApproverNeedsTheIntactApprovalsOfEveryNode`, `TestVersion4RevocationNamesAReservedTransferUnderAForgottenApproval`.
