# Bug: tombstone-hides-unpaid-payment

**Found by** an independent tester (a model), testing the operator's tools and upgrades, on commit b4dc4b0.

**Promises:** G23 ("no rejected payment may match too", docs/iso20022.md), G28, E16. It needs no fault and no earlier release.

**Trigger:** January's `RENT` (100.00, no UETR) is paid. February's (300.00) is rejected with `AM04`. Its `retry_rejected` gets 403 from the token's daily limit, after the tombstone is final.
The search for `RENT` then has only January's payment, and `status=rejected` has only the tombstone of 0.01, for which the changelog says to book nothing.
A camt.056 with `OrgnlEndToEndId` `RENT` gets `RCVD` and recalls January's payment. 2 of 2 runs. Without the retry (`--control`), both list the rejection, and the recall gets 422.
By the code, a retry that needs an approval, or an interruption after the tombstone, leaves the same state (not run).

**Cause:** `resolveRow` (internal/server/api/listed_attempts.go) drops a rejection whose ID has a later entry. The tombstone is such an entry, but has no memo and no successor.
The file's plan undoes that with `restoreRejection`; listings and the search do not.

**Fix.** A tombstone is no attempt of the payment (`resolvePaymentRow`). The rejection that it follows keeps its row until the ID in the `retried-as-` account has an attempt, and the rules for
a later attempt then apply to that one: it is announced, pending or beyond the checkpoint. The same mistake hid the rejection behind a pending or expired tombstone, and at the creditor, where
a pacs.004 could have returned January's payment. A search or listing by ID still gives what the look-up gives, which is the tombstone.

**Considered and not built.** Listing the rejection for good would bring back [listing-rejected-after-paid-retry](listing-rejected-after-paid-retry.md) for files.

**Limit.** A creditor that has pruned the tombstone knows only its position, and omits the rejection as it does after any later attempt.

**Cost.** One or two more ID resolutions per rejection behind a tombstone. Until the retry, the debtor's listing has two rows with that ID.

**Tests.** `TestRejectionBehindATombstoneIsListedUntilItsRetry`, `TestRejectionBehindAPendingTombstoneIsListed`, `TestRejectionBehindAnExpiredTombstoneIsListed`, `TestTombstoneKeepsOnlyTheLatestRejectionListed`,
`TestRejectionBehindATombstoneIsNotListedWhileItsRetryMayBeElsewhere`, `TestPrunedDebtorListsTheRejectionBehindATombstone`. The reproducer passes.
