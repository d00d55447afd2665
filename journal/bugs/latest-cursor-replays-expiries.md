# Bug: latest-cursor-replays-expiries

**Found by** an independent tester (a model), testing a record of clients.

**Symptom.** A `latest` cursor from another node made the member's own node send every old local expiry, also of IDs that were paid since.

**Cause.** Only the node that held the expiries gave the cursor a sequence, and 0 means that none was sent.

**Fix.** A sequence starts at its slot shifted by 18 bits, so every node gives `latest` the sequence of its checkpoint's slot. The member's own nodes use the slot that their outbox has applied, so that no expiry which is about to be stored is skipped. For cursors that are already stored, and those that advanced at a failover node, a local expiry is omitted if its ID was paid before the cursor. A plain position still replays every expiry.

**Cost.** An expiry of the cursor's very checkpoint may be sent after a `latest` from another node. It cannot have been paid before that cursor.

**Tests.** `TestLatestCursorOfAnyNodeYieldsOnlyLaterExpiries`, `TestLatestCursorOfASecondaryNodeSkipsEarlierSlots`, `TestLocalExpiryDoesNotFollowThePaymentOfItsID`.
