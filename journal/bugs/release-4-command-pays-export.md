# The command of 0.4.0 paid a file again under new IDs

**Found by** an independent tester (a model), testing with a record of clients' requests.

**Symptom.** On current nodes, that command paid the export of a paid file of 20 rows, and exited with 0.

**Cause.** It states no origin for a row with an ID, so the node compared it only with derived IDs.

**Fix.** It searches for equal payments before it sends, in protobuf. The node compares the rows of such a search with the other stated IDs, and applies the plan's thresholds to the request.
It reports those payments as having no origin. That command then exempts the ones that are rows of its own file, and searches again, so a file with equal rows still finishes.

**Rejected.** Refusing that command every file with IDs, which would stop every member that upgrades its nodes first, as the manual advises.

**Limit.** The request has no reference, so one equal row passes. Two such files in transit both pay, because execution sees one origin.

**Cost.** A second search for each such row. `FindEqualPayments` of any Go program also lists these rows, although a submission would not refuse them.

**Tests.** `TestCommandOfRelease040DoesNotPayAnExport`, with the released executable, and `TestRequestOfRelease040IsComparedWithOtherStatedIDs`.
