# A node could not return a transfer that it held

Found by independent testers (models), testing the clients and the operator's tools. The reproducers were `later-gap-blocks-return` and `transfer-pruned-by-0-1-0-cannot-be-returned`.

**Symptom.** The look-up was `final`, and every return got 410.

**Cause.** A return proves its original in a recent log, so the audit path has Merkle nodes of later history. The node lacked those in a gap that nobody held, and where
release 0.1.0 had pruned, which kept each path only up to the end of its pruning step.

**Fix.** The node asks for a backfill page of that one entry: first the transfer's other party, then every peer. A member with all history has always served that request, also
with release 0.2.0. A node now serves it for its own entries too, whose paths it keeps when it prunes. The path must give the node's own log root, and is then stored, so later pruning extends it.

If no peer holds those hashes, no valid return exists, and the 410 is right.

**Cost.** One round trip and one fsync for the first return of such a transfer, one at a time. A request that waits over 8 s for its turn gets 503. A failed search takes 0.5 to 4.5 s.

**Tests.** `TestReturnOfAHeldTransferFetchesTheAuditPathThatALaterGapHides`. Both reproducers passed with the fix.
