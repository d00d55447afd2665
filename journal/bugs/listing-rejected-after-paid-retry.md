# Bug: listing-rejected-after-paid-retry

**Found by** an independent tester (a model), testing payment files.

**Symptom.** A transfer that lacked funds and was paid by a retry stayed in `status=rejected`, and the search and the plain listing showed its ID twice.

**Cause.** Each history entry became a row, whatever followed it under its ID.

**Fix.** An unpaid entry is a row only if the look-up of its ID gives that entry (`resolveRow`). That also covers a pending or expired retry, a released reservation, and an ID that was used again after the duplicate window. The search shows the look-up's state instead, so a search by `EndToEndId` does not lose an ID whose retry is pending. Where the look-up is undetermined, the page ends before the row and the next one gets the look-up's error, as at a gap. A creditor that has pruned the debtor's later entries keeps the row, since its own history holds whatever paid it.

A listing by `id` at the creditor was empty where the look-up was undetermined, and now has that error too. The first version of the fix made another debtor's expired retry a candidate for a return by UETR, which then was ambiguous; such a candidate is now ignored like a rejected one. It also gave a creditor 410 for a rejection from before its ID index, which a recorded run with wiped nodes showed (`TestBackfilledRejectionsBeforeTheIDIndexAreListed`). Two more refusals would have ended a listing for good, and are passed: a relayed retry whose expiry its debtor never confirms, and any incoming lack of funds at the node of a removed member.

**Considered and not built.** Showing the rejection in a stall under `is_current: false` contradicts the look-up, and omitting it makes the listing silently incomplete.

**Cost.** Two ID resolutions per unpaid row. During a backfill, and [at first](listing-fails-in-stall.md) during a stall, a listing without `status`, or of rejections, cannot pass an `AM04`; `status=final` can. A pruning creditor needed [another fix](creditor-lists-superseded-rejection.md).

**Tests.** `TestListingsAndSearchShowOnlyTheLatestAttempt`, `TestRejectionWithAPendingRetryIsNotListed`, `TestRejectionWhoseIDWasPaidAfterTheDuplicateWindowIsNotListed`, `TestListingNamesAndPassesARejectionWhoseLookUpIsUndetermined`.
