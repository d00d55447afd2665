# A decline succeeded for a payment that was paid

**Found by** an independent tester (a model), testing tokens and access.

**How it showed.** `token decline` answered `declined` with a `pending` operation for a final payment. With the secondary down it also succeeded, and the secondary paid later.

**Cause.** An approval did not record its use, its operation's status was a constant, and a decline did not wait for the other nodes.

**Fix.** A node marks an approval as used under the lock that authorizes the attempt. The mark is held on disk beforehand, like the daily sum, so a crash cannot lose it. A node sends approvals only after it has stored them, so another node's copy of a decline proves that this node can no longer use it, and says whether it has. A decline succeeds once every node has sent that. It gets 409 `approval_used` if one has, and 503 if one is silent.

A ledger entry, as for revocations, was rejected. A secondary that has acknowledged the payment and is down pays it when it returns, whatever the ledger says by then.

**Cost.** While another node of the member is down, a decline is stored but gets 503. An approved payment takes one more write.

**Tests.** `TestDeclineOfAPaidPaymentIsRefusedAndChangesNothing`, `TestDeclineOfAPendingPaymentFailsButPreventsItsExtension`, `TestDeclineOfASignedOfferFails`, `TestDeclineSucceedsOnlyIfNoOtherNodeHasSentThePayment`, `TestDeclineIsNotConfirmedWhileAnotherNodeIsUnreachable`, `TestUseOfAnApprovalSurvivesACrashDuringItsRequest` and `TestWaitingApprovalsEndWithTheirToken`. The reproducer gets 409.
