# Colluding members exhaust the reservation pool (open)

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** After 20 of 400 members have taken what they can, the next has no room for a payroll of 20,000 reservations. Ten leave enough.

**Why it is open.** Every member keeps its guarantee. A guarantee of 20,000 reservations for each of 400 members needs 2 GB at every node, and a deposit would be a new feature. See [the quotas](../decisions/ledger/ledger-quotas.md).

**Test.** `TestTwentyColludingMembersStillLeaveNoRoomForAPayrollFile` expects the failure.
