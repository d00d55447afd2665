# An ID that was pending at two nodes of a removed member has two expiry events (open)

**Found by** the author (a model) of the fix of [removed-member-repeats-expiry-events](removed-member-repeats-expiry-events.md), whose remainder it is.

**Symptom.** One node had the IDs 1 and 2, and the other 2 and 3. A stream that read both got the expiry of 2 from each.

**Cause.** These expiries have no entry, and the nodes of a removed member have no connection. Only the cursor could tell one node what the other has sent.

**Tried.** A hash of the IDs sent so far, which covers the nodes whose IDs start alike. Any other overlap needs every ID in the cursor, and an outbox can hold many thousands.

**Test.** `TestKnownIssueExpiryOfAnIDAtTwoRemovedNodesIsRepeated`.
