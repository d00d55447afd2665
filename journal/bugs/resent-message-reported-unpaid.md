# A transaction that its resent message paid was reported as refused

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `resent-message-reported-unpaid`.

**Symptom.** The run that waited for the first message got a conflict, and said that the payment was not paid.

**Cause.** The node compares the whole memo, including `MsgId`. Any conflict counted as proof.

**Fix.** After a conflict, the run looks the ID up and compares as planning does. If it is the same payment, it reports that attempt. If the look-up fails, the row is not `refused`.

**Cost.** A look-up per conflict.

**Tests.** `TestResentMessageIsReportedAsPaidAfterAConflict`.

**Reproducer.** The original kills the peers one by one before its first run. A node refuses submissions 0.7 s after it has lost every producer, so that set-up failed in 4 of 32 runs, and in both runs with 0.6 s added.
The copy in `internal/lab/reproducers/testdata` pauses the peers instead, which leaves over 2 s. It passed 8 of 8 runs, two of them with that delay, and shows the bug in release 0.2.0.
