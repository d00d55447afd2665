# Bug: revoked-token-offer-pays

**Found by** an independent tester (a model), testing the runbook's procedures for a compromise.

**Symptom.** A token had the node sign a counter leg. 13 s after the token's revocation, another member used the leg, and 900,000.00 EUR left for 0.01 USD.

**Cause.** The ledger accepts a leg while its payment key is registered, and knows nothing of the token. The runbook named only `token revoke`.

**Done.** The runbook now has the member list its offers, and revoke the payment key if one is not its own. The script's control shows that this stops the leg.

**Open in release 0.3.0.** The leg is in the other member's hands, so only a change of the ledger's rules could tie it to a token. A token's limits bound the amount.

**Ended** by [protocol version 4](../decisions/security/fences.md).
