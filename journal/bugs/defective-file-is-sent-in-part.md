# Two defects passed the check of a file

**Found by** an independent tester (a model), testing payment files.

**Symptom.** A return that equals a paid one without a `RtrId`, and an ID that is dated days ahead, passed `--dry-run`. The run then paid the other rows.

**Cause.** Only the submission checked them.

**Fix.** The plan compares an ID's time with the ledger's, and a message's returns with each other. For a transfer that already has a return, it asks the new `POST /v1/returns/equal`. A cancellation skips an ID that no node can have stored.

**Cost.** One request per further return of a transfer. A node of 0.4.0 lacks the route, and refuses such a return only at its submission.

**Tests.** `TestFileWithAnIDFromTheFutureSendsNothing`, `TestMessageWithARepeatedReturnSendsNoOtherOne`.
