# Bug: positions-mix-two-days

**Found by** an independent tester (a model), testing the core, as a lead.

**Symptom.** Pages of `/v1/positions` that were read across midnight had different days.

**Cause.** Each page computed the default `from` anew.

**Fix.** The cursor is the page's last account, a comma and the day. A comma sorts before every character of a name, so a node of 0.2.0 continues at the right account.

**Cost.** None.

**Tests.** `TestPagesOfPositionsKeepTheirDayAcrossMidnight`.
