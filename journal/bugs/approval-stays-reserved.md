# The list of approvals kept a decided transfer as `reserved`

**Found by** an independent tester (a model), testing the clients and connectors.

**How it showed.** After the creditor had accepted or refused an approved payment, `GET /v1/approvals` and the 409 of a late decline still called it `reserved`.

**Cause.** Both described the transfer's own entry, without the decision that a look-up adds.

**Fix.** Both use the look-up's description. The only other caller of the plain description lists open reservations.

**Test.** `TestApprovalShowsTheDecisionOfItsReservedPayment`.
