# After a loss of every data disk, a newer creator or approver made payments fail with FF01

Found by an independent tester (a model), testing protocol version 5.

**Symptom.** A token from after the newest backup could not pay, but it could still create tokens and approve payments. Each payment of such a token, or under such an approval, was rejected and used up its ID.

**Cause.** Version 5 lists the credentials of ancestors and approvers, and execution rejects the operation if any is beyond the ledger. The [check at admission](token-after-total-loss-gets-ff01.md) covered only the requesting token.

**Fix.** On version 5 that check covers every credential of the list, and its refusal names the token to replace. Lowering the listed size to the ledger's would refuse nothing, but a counter leg's signature would then differ between repeats.

**Cost.** One more walk over a token's ancestors for each request. One such approval refuses its whole request.

**Tests.** `TestCreatorOrApproverFromALongerLedgerUsesUpNoID`.
