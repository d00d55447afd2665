# A reserved pacs.008 settled after its deadline

Found by an independent tester (a model), testing the clients. The reproducer is `accepted-after-message-deadline`.

**Symptom.** The creditor accepted a transfer 11 s after its `RjctTm`, and the report was `ACSC`.

**Cause.** The deadline became the transfer's expiry, which bounds the reservation and not the decision.

**Fix.** The creditor's node reads the deadline from the memo. It gives the acceptance no later expiry, and refuses a new one once a checkpoint has passed it. A time without a UTC offset counts in the latest time zone.

**Rejected.** Refusing at the debtor whenever the account's timeout reaches beyond the deadline would refuse messages that the creditor accepts in seconds.

**Second fix.** Three more paths settled late.

| Path | Now |
|---|---|
| A client-signed acceptance | The creditor's node refuses its batch after the deadline. |
| A deadline without a UTC offset | Only the debtor's command knows the zone. It sets the expiry to the account's timeout before the deadline, and refuses the transaction if that has passed. |
| `XpryDtTm` beside an earlier `RjctTm` that the creditor cannot use | The earliest deadline was chosen first and then dropped. Each is now judged by itself. |

**Open in release 0.3.0.** The ledger and other members' nodes cannot read the memo. So a client-signed acceptance through another member's node or in transit at the deadline, and that of a node of 0.2.0, can
still settle later. Only a public deadline in the transfer, with a rule of execution, closes that. Requiring a client-signed acceptance to expire by the deadline would refuse timely ones that follow the released manual.

**Cost.** One decoding of the memo per acceptance. The funds stay reserved until the refusal or the timeout. A deadline without an offset must be further away than the timeout.

**Tests.** `TestAcceptanceDoesNotSettleAfterTheDeadlineOfItsMessage`, `TestClientSignedAcceptanceIsRefusedAfterTheDeadlineOfItsMessage`, `TestReservationCannotOutlastADeadlineWithoutAUTCOffset`,
`TestCreditorAppliesTheOtherDeadlinesBesideOneThatItCannotUse`.

**Ended** by [protocol version 4](../decisions/ledger/deadlines.md).
