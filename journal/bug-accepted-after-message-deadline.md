# A reserved pacs.008 settled after its deadline

Found by an independent tester (a model), testing the clients. The reproducer is `accepted-after-message-deadline`.

**Symptom.** The creditor accepted a transfer 11 s after its `RjctTm`, and the report was `ACSC`.

**Cause.** The deadline became the transfer's expiry, which bounds the reservation and not the decision.

**Fix.** The creditor's node reads the deadline from the memo. It gives the acceptance no later expiry, and refuses a new one once a checkpoint has passed it. A time without a UTC offset counts in the latest time zone.

**Rejected.** Refusing at the debtor whenever the account's timeout reaches beyond the deadline would refuse messages that the creditor accepts in seconds.

**Open.** The ledger cannot read the memo, so a client-signed acceptance or a node of 0.2.0 can still settle later. That needs a public deadline in the transfer and a rule for it, which were not built.

**Cost.** One decoding of the memo per acceptance. The funds stay reserved until the refusal or the timeout.

**Tests.** `TestAcceptanceDoesNotSettleAfterTheDeadlineOfItsMessage`.
