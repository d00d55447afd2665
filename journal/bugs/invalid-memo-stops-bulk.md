# Bug: invalid-memo-stops-bulk

**Found by** an independent tester (a model), testing the Go client.

**Symptom.** One memo in Latin-1 made `SubmitTransfers` return an encoding error, and none of the nine valid transfers was sent.

**Cause.** The client encodes a whole request at once, and that error ended the call.

**Fix.** After such an error, each item without a JSON form gets `invalid_field`, and the others that have no result yet are sent. Every bulk call shares that code.

**Rejected.** Halving the request, as for one that is too large: the rows of separate requests have no order.

**Test.** `TestItemThatIsNotUTF8FailsAlone`.
