# A token that may pay 1 USD ended any payment

**Found by** an independent tester (a model), testing the known caveats.

**Symptom.** Such a token cancelled another token's payment of 500,000 USD, and refused an incoming reservation of 900,000 USD.

**Cause.** Limits applied only to operations that debit the member. Every other operation needed only `submit`.

**Fix.** A token with limits needs `approve` to affect a payment that it has not requested. One check precedes every submission (`operation_ownership.go`). It covers:

- The cancellation or recall of an operation with another credential, and the cancellation of a file with one.
- Acceptances, refusals and account policies. An acceptance skips the screening, and a policy refuses every later transfer.
- Any other use of an ID for which another token has requested an approval. A note or a payment of 0.01 ends that payment as a cancellation does. The same payment is allowed, for a token that replaces another.

A token that reuses a name owns that name's payments.

**Rejected.** A new scope for decisions would be unknown to a member's nodes of release 0.4.0. Refusing the cancellation of an unknown ID would stop the token from cancelling its own files
and lost requests, and protect nothing, since the token can consume that ID with a payment.

**Cost.** A program that decides with a token that has limits needs a new token. That token has either no limits or `approve`, so it has more authority than before:
in an independent test, a screening token with a daily limit of 0.01 USD and `approve` approved another token's payment of 500,000 USD. The scope `decide` [now avoids that](approve-scope-grants-approvals.md).
The token also cannot recall its own payments from before release 0.4.0, which have no credential.

**Left.** A token can consume an ID that its node does not know, such as an unsent row of another file, or one that is pending only at another node.

**Tests.** `TestTokenWithLimitsCancelsOnlyItsOwnPayments`, `TestTokenWithLimitsCancelsOnlyItsOwnFiles`, `TestTokenWithLimitsRecallsOnlyItsOwnPayments`, `TestTokenWithLimitsNeedsApproveToDecide`.
