# A token that filled the outbox kept its revocation from the ledger

**Found by** an independent tester (a model), testing the known issues.

**How it showed.** With 250,000 pending transfers, the revocation got 503.

**Cause.** A revocation was exempt from the load limits, but not from the outbox's capacity.

**Fix.** It is exempt from both. Only `operate` can cause one, and each token and each name has at most one pending.

**Tests.** `TestFullOutboxAcceptsATokenRevocation` fails without the exemption. The reproducer gets 200.
