# A removed member never learns how its open reservations ended (open)

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**What remains.** Its look-ups and listings [give 410 for such a transfer](removed-debtor-stays-reserved.md), and its balances are those of the removal, whose checkpoint they name. No response is false, but the outcome has to come from another member.

**Considered.**

- Serving it the receipts of those decisions. Its node would have to store entries beyond its ledger's end, follow later epochs that it may not read, and emit events without a position in its own log. That is a feature.
- Refusing the removal while a reservation is open. A creditor's policy could then delay its own removal, or its debtor's, by the longest timeout.

**Tests.** `TestKnownIssuesOfTheRecoveryStillShow` shows it.
