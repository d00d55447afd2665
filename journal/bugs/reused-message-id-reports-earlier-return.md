# Bug: reused-message-id-reports-earlier-return

**Found by** an independent tester (a model), testing payment files. **Promise:** G19. It was a regression of b6c39f2, and is in no release.

**The attempt.** A paid pacs.004 without its original's ID, resent with a new `CreDtTm`, gets 409 `AM05` once a later payment has the same `EndToEndId`.
We took that for a bug, and b6c39f2 identified a message by its `MsgId` and content instead of its whole group header.

**Symptom.** A system that reuses its `MsgId` sent the return of the next month's payment. It got 200 `ACSC`, and nothing was returned.

**Fix.** The change is undone. Both messages have the same bytes, so the node cannot know which payment is meant, and the refusal is right. It names the earlier
return with its status, and says how to send an additional one.

**Test.** `TestRepeatedReturnKeepsTheOriginalOfItsEarlierAttempt` expects that refusal.
