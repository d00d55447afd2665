# Bug: promotion-refuses-message-for-good

**Found by** an independent tester (a model), testing a record of clients' requests. **Promises:** E20, M4.

**Symptom.** During `promote-secondary`, 7 and 8 of 150 valid pacs.004 messages got a permanent 422, "the node changed between primary and secondary". Their repeats were paid.

**Cause.** A plan returns the cause of its context's end. `describePlanError` knew only `context.Canceled`, and took every other cause for a defect of the message.

**Fix.** A plan that fails after its context has ended gets the 503 of an interrupted request, whatever the cause. That also covers a restart for a snapshot, a clock step or a disk error.

**Test.** `TestMessageWhosePlanIsInterruptedGetsARetryableRefusal`. The tester's script had 29 responses with 503, and no 422.
