# Bulk repeats of final transfers got 429

Found by an independent tester (a model), testing the Go client.

**Symptom.** A member over its peak rate got 429 for repeats in bulk requests, and so for single calls that the Go client had merged.

**Cause.** The peak rate and the fair share were checked before the body was decoded.

**Fix.** A body stays undecoded only for lack of CPU time. Over the peak rate it waits for a core as any other does, and over the fair share of saturated nodes it gets only an idle core. The outbox then refuses the new items alone.

**Cost.** Refused requests are decoded on cores that would be idle. A saturated node without an idle core still refuses repeats in bulk, retryably.

**Test.** `TestBulkRepeatGetsItsStateAboveThePeakRate`.
