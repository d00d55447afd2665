# Keepers that withheld their confirmations filled the disks of nodes on "share"

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**Symptom.** In a test, a holder kept each segment of two withholding keepers, although five nodes kept everything.

**Cause.** Only the keepers' copies counted.

**Fix.** [Other copies replace the confirmation](faulty-keepers-confirm-segment.md) if they are as many as the keepers, and more than a third of the signers have one. Where that many signers keep the default `"all"`, a node on `"share"` thus needs no keeper's word.

**Left.** If nearly all signers are on `"share"`, the first third of them in a segment's ranking must keep an unconfirmed segment, because it needs an honest copy. By calculation, each then keeps a third to a half of those segments instead of all, until the keepers return or are suspended.

**Tests.** `TestOtherCopiesReplaceWithheldConfirmations`. `TestKnownIssueOfWithheldConfirmationsStillShows` shows what is left.
