# A ledger page that ran into a gap broke its connection

Found while adapting the reproducer `backfill-ignores-earlier-range`.

**Symptom.** At a node with history from before a snapshot, a page that started there and reached the gap ended without a valid response.

**Cause.** The page is streamed, so the error of its second read could only abort it.

**Fix.** The range is checked first, and gets the documented 410. A smaller `limit` still returns the held entries.

**Test.** `TestRangeFromAnEarlierRangeIntoAGapIsRefusedBeforeAnyRead`.
