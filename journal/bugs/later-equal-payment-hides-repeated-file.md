# One later equal payment let a cumulative export pay an earlier file again

**Found by** an independent tester (a model), testing with a record of clients' requests.

**Symptom.** One file paid a, b and c, and another a separate payment that equals b. An export of a to g under new IDs paid all three again, and exited with 0.

**Cause.** The plan saw only the latest payment of each row, so a and c were not consecutive with b. A payment hid an unpaid attempt in the same way.

**Fix.** The node lists the latest 32 equal entries of a row, each with its origin. Before the plan lets a payment pass as a separate one, it searches for all rows of the file, and applies the thresholds to each other origin.
This only adds refusals. Reading the new list from the first search was rejected, because that omits [the rows that were sent](retry-ignores-rejected-export.md).

**Cost.** One more search of the whole file, only if it has a separate equal payment, and a look-up per listed entry. A row with over 32 later equal entries still hides its file. So does any later one at a node of 0.4.0.

**Test.** `TestLaterEqualPaymentDoesNotHideARepeatedFile`.
