# Bug: restamped-return-is-refused

**Found by** an independent tester (a model) as a lead, and then shown on real processes. **Promise:** G18. No money moves.

**Symptom.** A paid pacs.004 without its original's ID was resent with a new `CreDtTm`. It got its report until a later payment had the same `EndToEndId`, and then a permanent 409 `AM05`.

**Cause.** `findEarlierOriginal` identified a message by its whole group header.

**Fix.** It compares `MsgId`, or `Assgnmt/Id` of a camt.056, and the content, as [the search for earlier retries](bug-restamped-message-retries-again.md) does.

**Cost.** A system that reuses both the `MsgId` and the `RtrId` for an equal return of the next payment gets the report of the earlier return instead of the 409.

**Test.** `TestRepeatedReturnKeepsTheOriginalOfItsEarlierAttempt`.
