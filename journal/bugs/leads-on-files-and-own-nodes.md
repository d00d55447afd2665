# Seven smaller defects of messages, dry runs and the Go client

**Found by** independent testers (models), testing the connectors and the Go client, as [leads](../reviews/leads-on-release-0-4-0.md). Each test below fails without its fix.

| Symptom and cause | Fix | Test |
|---|---|---|
| `--dry-run` exited with 0 at a suspended member or after a key revocation, since only a submission checked that. | It fails with the `payment_problem` of the node's status, if a row is unsent. | `TestDryRunFailsIfTheNodeCannotPay` |
| A removed member's node refused new payments with a retryable 503 forever, since its checkpoint is never current. | A removal is permanent, so they get 403. | `TestStalledNodeRefusesAPaymentPermanentlyOnlyIfItsMemberIsRemoved` |
| A message got the group status `RJCT` although a transaction after its first 20 defects equaled a payment. Such a transaction had no memo to compare, nor had an oversized one. | Both get a memo with only what the comparison needs. | `TestGroupIsNotRejectedIfAnUncheckedTransactionEqualsAPayment` |
| An `OrgnlGrpInf` or `OrgnlGrpInfAndCxl` after a `TxInf` did not apply to that transaction, which could then match another original. | It is an error, as in the schema. | `TestOriginalGroupAfterATransactionIsRefused` |
| The debtor's `ClrSysRef` could be the ID of another transfer, which a return that copies it would name. | The creditor's pacs.008 replaces one in the form of an ID by the transfer's own. A refusal would have hidden the messages of banks that use UUIDs there. | `TestClearingReferenceNamesNoOtherTransfer` |
| A read that a 410 had moved to an unready node ended after 700 ms, because only a ready node's slot advances. | Only that node's silence ends such a read. | `TestLongReadOfHistoryStaysAtAnUnreadyNodeThatHasIt` |
| One node's permanent 410 was the result even if the node with the history had only failed once. | The call is repeated like any failed one. | `TestPrunedHistoryIsRequestedAgainFromANodeThatHasFailed` |

**Cost.** While a member's other node is down, a read of pruned history uses up its attempts before it fails.

`SubmitOrderedTransfers` already sent no part after `unknown_preceding_id`.
