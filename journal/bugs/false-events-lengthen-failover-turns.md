# A failover node lengthened its own turns with events that did not exist

**Found by** an independent tester (a model), testing the fixes of the Go client.

**How it showed.** While a member had no event, a failover node claimed one in each of its turns and delayed the receipt. After two such turns it withheld a real credit for 24 s, beside an honest node. The client of 0.4.0 delivered it after 7 s. By the code, the turn could grow to 102 minutes.

**Cause.** The fix of `slow-receipts-hold-failover-stream` doubled the turns after each one that ended in a verification, until an event was delivered.

**Fix.** A turn doubles only if a receipt has proven an undelivered event, which the next honest node delivers. A lower maximum was rejected, because any value that suits a slow link is far above 12 s.

**Cost.** If one receipt takes over 6 s at every failover node, no turn grows, and the stream waits for its own node.

**Test.** `TestUnprovenEventDoesNotLengthenLaterTurns`. With real nodes, the credit arrives after 6 s.
