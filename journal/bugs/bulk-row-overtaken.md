# A later request took the funds of rows in transit

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `bulk-row-overtaken`.

**Symptom.** Row 4,903 of 12,000 got `AM04`, and 4,097 later rows were paid.

**Cause.** Covered rows leave at once to several producers, and nothing held back a later debit.

**Fix.** A node-signed debit waits while covered rows of its account are in transit and the balance does not cover both.

Recorded runs then still showed one overtaken row in about 3,000. Its account had covered no row, so it left by itself, while a later row of that account
left in the sequence of another account, and a credit arrived in between. If the remaining rows fit one batch, the rows of every shared account now join that sequence.

A debit through the member's other node still overtook the rows. A node now announces what each account with covered rows can spare: every 200 ms, and before it acknowledges
100 or more ordered rows. The other nodes hold the debits that exceed it. The surplus is announced instead of the pending sum, since it does not depend on which rows a node has seen final.

**Open.** A client-signed debit can enter at any member's node, and one at an own node may leave before the announcement arrives. Only sending every request one batch at a time
prevents that. It was built: the last of 20,000 funded rows of 2 KB on `wan` was still pending after 12 s, instead of final after 1.2 s.

**Cost.** Such a debit waits for one finalization, and a large request for one round trip between the member's nodes. See also [funding-in-transit-reorders-rows](funding-in-transit-reorders-rows.md).

**Tests.** `TestLaterDebitDoesNotOvertakeCoveredRows`, `TestDebitThroughAnotherNodeDoesNotOvertakeCoveredRows`, `TestRowsThatFitOneBatchAreNotSplitOnAnAccountThatTheyShare`.
