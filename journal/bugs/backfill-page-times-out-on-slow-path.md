# A backfill stalls on a slow path (open)

**Found by** a reading of the code for [the mistakes behind other stalls](../reviews/same-mistake-cases-of-stalls.md).

**Symptom.** If every holder's pages take over 15 s, the gap in the node's history stays, and requests for it get 410. Nothing is lost. A page of the member's own entries has up to 1 MiB, and a whole page up to 2 MiB, so that needs a path below 70 or 140 KB/s.

**Cause.** `pageTimeout` is fixed, and the page size is too. The archive's downloads adapt theirs.

**Why it is open.** No fix was tried. A longer timeout lets a silent holder delay each round for as long. A smaller page of the member's entries needs a change of the protocol, because a page that is not full counts as false.

**Test.** `TestBackfillStillStallsOnASlowPath`, an expected failure. Pages of 10 s close the gap, and pages of 20 s do not in an hour.
