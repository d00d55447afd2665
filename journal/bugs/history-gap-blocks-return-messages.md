# A gap in the history blocked every pacs.004

**Found by** an independent tester (a model), testing the clients and connectors.

**How it showed.** A node with a gap gave 410 for the return of a transfer that it had just received, although the message named its UETR and debtor. Release 0.2.0 pays it.

**Cause.** The fix of `common-reference-blocks-return` made the search read every page, and the last page points into the gap.

**Fix.** The search ends at a final transfer with the stated debtor and ID, which no older page can change. Without the debtor, another member's transfer with that ID may be in the gap, so the 410 stays.

**Test.** `TestReturnByIDNeedsNoHistoryBeforeItsOriginal`. The reproducer passes.
