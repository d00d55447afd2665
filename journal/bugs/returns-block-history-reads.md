# A message of returns stalled the history reads of other tokens

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A payroll of 4,800 transactions had one `EndToEndId`. While the creditor's node planned a pacs.004 of 128 of them, other tokens waited 9 to 15 s for reservations, accounts and older events.

**Cause.** A step of the plan holds a history worker, of which a node with four cores has one. It had 128 transactions, each of which can compare 5,000 transfers.

**Fix.** A step of a pacs.004 or camt.056 has only the 16 transactions that are searched concurrently. The longest read took 1.8 to 2.0 s in two runs, against 12.4 s without the fix, on a busy machine.

**Cost.** Such a message waits for the worker eight times as often.

**Left.** That message still took 23 to 26 s, because each return reads the whole payroll. By the code, a small message searches outside the workers' CPU share. An `OrgnlUETR` or `OrgnlClrSysRef` avoids the search.

**Test.** `TestStepOfAReturnMessageHasOneRoundOfSearches`.
