# Bug: removed-creditor-lists-superseded-rejection

**Found by** an independent tester (a model), testing a record of clients' requests.

**Promise:** E16, "a rejection leaves every listing once it has a new attempt" (docs/listings.md). No money moves.

**Trigger:** an incoming `AM04` has a retry that expired, and the creditor is then removed. The row, which had left the listing, returned (2 of 2 runs).

**Cause:** a removed member's ledger never becomes current, so `resolveRow` takes the last known state for the look-up. It considered only the ID's entries, and not a later expiry marker.

**Fix:** that state is the expired attempt if its marker follows the entry. Listings omit it, a search gives `expired`, and an expired tombstone is treated as at any other node.

**Cost:** one more index look-up per unpaid row, at a removed member only.

**Tests:** `TestRemovedMemberListsNoRejectionWhoseRetryExpired` fails without the fix. `TestRemovedMemberListsARejectionThatFollowsAnExpiry` has the other order. The tester's script passes.

**Replaced.** [Every creditor now lists that row](superseded-rejection-returns-after-pruning.md), and the first test is `TestRemovedMemberListsARejectionWhoseRetryExpired`.
