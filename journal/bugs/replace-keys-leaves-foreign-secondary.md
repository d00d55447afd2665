# A secondary that a stolen administration key had registered could create tokens after the recovery

**Found by** an independent tester (a model), testing earlier leads.

**How it showed.** After `--suspend`, `--replace-keys` and `--reinstate`, the thief's node connected and replicated a token that paid 900,000 USD.

**Cause.** Any registered node of the member was trusted with tokens, and a replacement of keys removes no secondary.

**Fix.** A node that was registered before the current administration key exchanges tokens only after it has shown an HMAC of its identity key under the member's newest memo key. The runbook also has the step of removing unknown secondaries.

Requiring the proof from every node would stop the exchange with a node of 0.2.0 during every upgrade, and gains nothing: the current administration key can replace the payment key anyway. Distrusting all earlier secondaries without a proof would silently cut off the genuine ones at a routine rotation.

**What remains.** Until it is removed, the foreign node is a peer, and its identity key can sign markers and revocations. In protocol version 3, the vote removes all secondaries of the member, also genuine ones (`TestReplacementOfTheAdministrationKeyRemovesTheSecondaries`).

**Tests.** `TestNodeThatAReplacedAdministrationKeyRegisteredSharesTokensOnlyWithTheMemoKey`. The reproducer gets 401.
