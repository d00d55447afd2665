# Bug: empty-page-says-nothing-waits

**Found by** an independent tester (a model), testing the console.

**Symptom.** After the only row of page 2 was decided, the table said that no payment waits. Two filters gave a raw error, and a tab that had been hidden showed its node as offline.

**Cause.** The text for an empty listing ignored the page, and the age of the status ignored that a hidden tab does not poll.

**Fix.** An empty last page goes back to the previous one. A type offers only its statuses. A tab that becomes visible says that it is loading.

**Cost.** None.

**Tests.** `TestTableLeavesAPageThatHasBecomeEmpty`, `TestFiltersOfferOnlyTheStatusesOfTheirType`, `TestTabThatWasHiddenDoesNotCallItsNodeOffline`.
