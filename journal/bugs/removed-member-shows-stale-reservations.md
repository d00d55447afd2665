# A removed member never learns how its open reservations ended (open)

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**What remains.** Its look-ups and listings [give 410 for such a transfer](removed-debtor-stays-reserved.md), and its balances are those of the removal, whose checkpoint they name. No response is false, but the decision has to come from another member.

**Fix.** Partial. The node can know that the money does not move: a removed creditor can sign no acceptance, and from version 4 on, that of a removed debtor's transfer is rejected with `DNOR`.
The 410 now says that the transfer will not be paid. For a debtor on version 3, whose creditor can still accept, it says "do not pay again", as before.
The first version made that statement of a reservation between two other members too, which then paid. An independent tester (a model), testing this fix, found that, and `TestRemovedMemberStatesNoOutcomeOfOtherMembersReservation` shows it.

**Considered.**

- Reporting the transfer as `rejected`. Every other node reports `reserved` until the refusal or the timeout, and the reason, the decision's position and the receipt would be missing.
- Serving it the receipts of those decisions. Its node would have to store entries beyond its ledger's end, follow later epochs that it may not read, and emit events without a position in its own log. That is a feature.
- Refusing the removal while a reservation is open. A creditor's policy could then delay its own removal, or its debtor's, by the longest timeout.

**Tests.** `TestRemovedMemberLearnsThatItsReservationCannotBePaid` compares the response with the outcome of an acceptance. `TestKnownIssuesOfTheRecoveryStillShow` shows what is open.
