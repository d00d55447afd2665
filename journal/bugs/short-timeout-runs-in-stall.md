# A reservation's timeout ran for the first 12 s of a stall

Found by an independent tester (a model), testing the ledger. The reproducer is `short-timeout-runs-in-stall`.

**Symptom.** With a timeout of 10 s, the first block after an outage released the transfer, and its creditor's acceptance got `NOOR`.

**Cause.** The reservation clock paused only from 12 s after a block's anchor.

**Fix.** Protocol version 3 discounts a stall from the anchor on, once it is 12 s old. A transfer that is reserved within a stall gains up to 12 s. Version 2 keeps its rule.

**What remains.** While producers run, their tentative blocks release a transfer whose deadline lies in the first 12 s, before the stall is known. Its creditor can decide in those blocks too, but only if the reservation was final before the stall.

**Tried and undone.** A timeout also waited for a chain block whose anchor had passed the deadline. That covered the remainder. But on a healthy ledger every timeout then came late by the anchor's age, and a decision after the deadline applied, which `check-promises` forbids. No rule has both properties: a block cannot tell slow finality from the start of a stall. A threshold of 4 s only moves that boundary.

**Tests.** `TestStallUsesNoneOfATimeoutInVersion3`. The original reproducer passes.

**Ended** by [protocol version 4](../decisions/ledger/deadlines.md).
