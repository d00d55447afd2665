# A return that 0.2.0 paid was paid again after the upgrade

Found by an independent tester (a model), testing the upgrade. The reproducer is `return-repeats-after-upgrade`. It was a regression of the stricter matching of originals.

**Symptom.** The repeat of a paid pacs.004 returned the next payment of a standing order too, or got a permanent 422.

**Cause.** A return's ID follows from its original. Release 0.2.0 ignored dates, names and accounts, so the same message now matched another transfer or none. A later payment with the
same `EndToEndId` made any repeat ambiguous in both releases.

**Fix.** The plan also derives the ID under every other final transfer that the reference finds. If the transaction was sent under one, it keeps that original. With another group header it
is refused instead, since a system may reuse a `RtrId` for an equal return of the next payment. A retry of an unpaid attempt takes the original that matches now.

**Cost.** One request to filter IDs, for a transaction whose reference finds several transfers.

**Older pages.** The search stopped at the first page that made the reference ambiguous, so the 422 returned after 100 later payments. It now reads up to 5,000 before it refuses.

**Tests.** `TestRepeatedReturnKeepsTheOriginalOfItsEarlierAttempt`, `TestRepeatedReturnFindsItsOriginalBeyondTheFirstSearchPage`.
