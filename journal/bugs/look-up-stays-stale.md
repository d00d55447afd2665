# Bug: look-up-stays-stale

**Found by** an independent tester (a model), testing the console.

**Symptom.** The look-up kept a rejection after a paid retry, froze several matches, never showed a return, and did not find `DEBTOR/ID` or the ID of a return. In a stall, a `ClrSysRef` contradicted the ID.

**Cause.** It stopped following at `final` and `rejected`, and sent only IDs with dashes to the look-up.

**Fix.** It follows whatever it shows. Every form of an ID goes to the look-up first, and to the search if that has nothing. The search itself now agrees with the look-up (bug-listing-rejected-after-paid-retry.md).

**Cost.** One or two requests every 2 s while a result is visible.

**Tests.** `TestLookupFollowsRetriesReturnsAndEveryMatch`, `TestLookupTakesEveryFormOfAnID`.
