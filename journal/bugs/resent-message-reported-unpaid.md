# A transaction that its resent message paid was reported as refused

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `resent-message-reported-unpaid`.

**Symptom.** The run that waited for the first message got a conflict, and said that the payment was not paid.

**Cause.** The node compares the whole memo, including `MsgId`. Any conflict counted as proof.

**Fix.** After a conflict, the run looks the ID up and compares as planning does. If it is the same payment, it reports that attempt. If the look-up fails, the row is not `refused`.

**Cost.** A look-up per conflict.

**Tests.** `TestResentMessageIsReportedAsPaidAfterAConflict`.

**Reproducer.** It stops the peers before its first run. A node that is cut off now refuses submissions at once, so it ends without a verdict. A copy that
pauses the peers instead passes, and shows the bug in release 0.2.0.
