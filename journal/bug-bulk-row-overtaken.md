# A later request took the funds of rows in transit

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `bulk-row-overtaken`.

**Symptom.** Row 4,903 of 12,000 got `AM04`, and 4,097 later rows were paid.

**Cause.** Covered rows leave at once to several producers, and nothing held back a later debit.

**Fix.** A node-signed debit waits while covered rows of its account are in transit and the balance does not cover both.

Recorded runs then still showed one overtaken row in about 3,000. Its account had covered no row, so it left by itself, while a later row of that account
left in the sequence of another account, and a credit arrived in between. If the remaining rows fit one batch, the rows of every shared account now join that sequence.

**Cost.** Such a debit waits for one finalization. A client-signed debit, or one through another node, can still overtake the rows. See also [funding-in-transit-reorders-rows](bug-funding-in-transit-reorders-rows.md).

**Tests.** `TestLaterDebitDoesNotOvertakeCoveredRows`, `TestRowsThatFitOneBatchAreNotSplitOnAnAccountThatTheyShare`.
