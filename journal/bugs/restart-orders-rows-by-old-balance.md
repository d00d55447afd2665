# A restarted node sent rows in no order, on an outdated balance

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `restart-orders-rows-by-old-balance`.

**Symptom.** A primary was killed with 6,000 covered rows, and the member spent half of the balance through its secondary. After the restart, row 0 lacked funds and 2,524 later rows were paid.

**Cause.** The node judged the account as covered by the balance on its disk, and released all rows at once.

**Fix.** Only a current checkpoint covers an account. That also holds for a restored backup, and for a request to a node that is behind. Such a node sends one batch, and the rest once it is current.

**Rejected.** Holding the whole log until the node is current would also hold its governance actions and decisions.

**Cost.** After a restart or a stall, the rows beyond the first batch leave one checkpoint later. A node that lags by less than 12 s still trusts its balance, which is part of `bulk-row-overtaken`.

**Test.** `TestOutdatedBalanceCoversNoRows`. The reproducer passes.
