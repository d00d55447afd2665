# A node passed memos that a running counterparty had

Found by an independent tester (a model), testing the fixes of storage and recovery.

**Symptom.** After a loss of every disk, four subscribers had the newest backups, with 28 memos for a fifth. That one stored 10 or 11 of them as lost. On `"share"`, outside its segments, it never obtained them.

**Cause.** The [search for lost envelopes](newest-backup-of-subscriber-is-lost.md) kept one response per block, although each counterparty has only its own envelopes. For the next minute of ledger time, it took any peer's first response.

**Fix.** The node merges the responses. Within that minute it asks the connected nodes of both parties of each missing envelope, and waits up to 5 s for them.

**Rejected.** A poll of every peer per block: 400 filtered copies of each block.

**Cost.** One more round trip for such a block, and 5 s per minute of history for a silent counterparty.

**Left.** A counterparty that is not connected, or that responds with `Unavailable`, supplies nothing. Only a node whose archive holds that segment then gets the memo later.

**Test.** `TestBlockIsTakenWithEveryEnvelopeThatACounterpartyHas`.
