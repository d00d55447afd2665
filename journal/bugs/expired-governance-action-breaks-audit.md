# One expired governance action made every later audit fail

**Found by** an independent tester (a model), testing what a faulty member can send.

**How it showed.** On a ledger over 12 hours old, an action with an expiry far in the past got its `expired` entry. The audit then said that the replay gives no position.

**Cause.** The log does not hold a batch's reference. The replay guessed the earliest possible one for every unapplied action, and a late operation gets an entry only within half the duplicate window of its reference.

**Fix.** An expiry is replayed with the previous chain block, since no earlier reference can have caused it. Existing exports pass unchanged.

**Cost.** None.

**Test.** `TestReplayPassesOnRandomLedgersOlderThanTheDuplicateWindow` sends every kind with random references and expiries, and found no second case in 200 seeds. The reproducer passes.
