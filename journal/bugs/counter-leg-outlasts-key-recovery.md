# A thief's counter leg paid after the steps for a stolen identity or administration key

**Found by** a model that wrote an end-to-end test for each compromise procedure of the runbook.

**How it showed.** A node with the stolen key, or registered by it, created a token, which signed a counter leg at the member's own node.
After the key and all tokens were replaced, as the runbook said, the exchange of 1,000 EUR still became final.

**Cause.** A token's revocation does not end its counter legs or pending operations. These two procedures omitted the steps that do.

**Fix.** Both now continue with "Stopping a thief's pending payments". The runbook also states that a suspended member's token revocations may get 503,
that a new machine may need `--address`, and that the member's registered keys need a check. The product is unchanged.

**Tests.** `TestRunbookInvalidatesAStolenIdentityKey` and `TestRunbookInvalidatesAStolenAdministrationKey` fail without the added step. Each of the 11 tests in
`cmd/lindqvist/compromise_test.go` runs the same checks before and after its procedure. They run in parallel in about 25 s, of which 20 s are the lifetime of a pending payment.
Without the wait for an empty outbox, that payment becomes final.

**Limits of the tests.** They use protocol version 3. A vote by a stolen consensus key is checked with `receipt verify`, not sent to a node. The thief's node is an unmodified build.
The test with the vote restores no roles after the reinstatement; `TestEachGovernanceActionTakesEffect` does.
