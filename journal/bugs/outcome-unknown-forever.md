# A paid transfer had an unknown outcome although its creditor could prove it

Found by an independent tester (a model), testing the known issues. The reproducer is `outcome-unknown-forever`.

**Symptom.** A node of 0.3.0 returned upgraded after every peer had pruned. Its look-up gave 503 forever.

**Cause.** A gap from before version 4 was filled only with whole pages, and a proven entry was invisible until its gap closed.

**Fix.** After three rounds without progress, the node asks each peer once for its member's entries in such gaps, and stages those that are proven. A look-up and a receipt find a staged entry if it is an applied transfer of the member, or a reserved one whose acceptance is known, because no other entry can change that outcome. That holds for gaps of version 4 too.

**Rejected.** Closing the gap by the balances at its ends: entries whose sum is zero could be missing, and their IDs would pay again.

**Cost.** One more key per staged payment.

**What no node can know.** The gap stays, so listings, events and new IDs are as before. Nothing proves that a transfer was not paid in a gap that nobody holds: a creditor can withhold its entry, and a rejection or a release can precede a later use of the ID.
Such a look-up keeps its retryable 503, as does one of version 1, whose time is unproven. A creditor with a later gap [uses its stored certificate](creditor-with-outage-proves-no-payment.md).

**Tests.** `TestCreditorProvesAPaymentInAGapThatNoNodeHolds`, `TestCreditorProvesAnAcceptedTransferInAGap`. The oracle of the state store's tests now expects staged payments to be held.
