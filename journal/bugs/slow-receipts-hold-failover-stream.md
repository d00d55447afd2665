# A failover node that delayed its receipts kept a stream beyond its turn

**Found by** an independent tester (a model), testing the clients.

**How it showed.** The node streamed its events at once and sent each receipt after 20 s. The stream had 2 of 20 credits after 45 s.

**Cause.** The turn counted only the reads of the stream's body.

**Fix.** One timer runs for the whole connection, and pauses only while the consumer has an event. It cancels the connection, and any verification, once another node responds. A turn that ended in the verification of an event with a valid receipt doubles the next turns until an event is delivered, so that an honest node on a slow link completes one.

**Cost.** None.

**Test.** `TestSlowVerificationDoesNotExtendTheTurnOfAStream`, for receipts and ledger pages. The reproducer passes.
