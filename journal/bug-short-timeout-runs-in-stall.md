# A reservation's timeout ran for the first 12 s of a stall

Found by an independent tester (a model), testing the ledger. The reproducer is `short-timeout-runs-in-stall`.

**Symptom.** With a timeout of 10 s, the first block after an outage released the transfer, and its creditor's acceptance got `NOOR`.

**Cause.** The reservation clock paused only from 12 s after a block's anchor.

**Fix.** Protocol version 3 discounts a stall from the anchor on, once it is 12 s old. That alone covers only an outage of all nodes: while producers run, their tentative blocks release the transfer within those 12 s. So a timeout also waits for a chain block whose anchor has passed the deadline.

**Rejected.** A threshold of 4 s instead of the wait. It still loses timeouts below that, and stops the clock for good on a ledger with long slots.

**Cost.** A timeout comes later by the age of the anchor, which is about 2 s on an idle ledger, and a decision in that time still applies. A stall of less than 12 s still counts. A transfer that is reserved within a stall gains up to 12 s. Version 2 keeps its rule.

**Tests.** `TestStallUsesNoneOfATimeoutInVersion3`. The reproducer passes with `--version-3`.
