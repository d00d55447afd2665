# Bug: own-reservation-has-no-debit-event

**Found by** an independent tester (a model), testing a record of clients.

**Symptom.** A reserved transfer between a member's own accounts gave `reservation` and then `credit`, so books that follow the events gained its amount.

**Cause.** An entry had one event, and `reservation` took precedence.

**Fix.** The entry has two events, `debit` and then `reservation`, as the released documentation implies. The ID between them keeps the entry's position and has a leading zero in `SEQUENCE`. A node of 0.2.0 ignores that zero and sends exactly the second event. The Go client derives both events from the receipt of a failover node's `reservation`, so it is right with nodes of either release.

**Considered and not built.** A new event type would be ignored by every existing consumer, which would then neither book nor accept the transfer. A fourth part in the ID would be refused by nodes of 0.2.0.

**Cost.** A position can have two events. A Go client of 0.2.0 takes the second for a repeat of a failover node, and changes its node. A member's own node of 0.2.0 still omits the debit.

**Tests.** `TestReservationBetweenOwnAccountsIsADebitAtEveryNodeAndCursor`.
