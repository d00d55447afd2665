# Ordered transfers forgot their doubt when a request was split

**Found by** an independent tester (a model), testing clients' records under faults.

**How it showed.** 599 paid rows were reported as finally refused, after a lost response and a proxy's 413.

**Cause.** The 413 had `IsInDoubt`, and was dropped when the request was halved.

**Fix.** See [the kind of this bug](bulk-keeps-refusal-of-paid-item.md), whose search found it at the same time.

**Test.** `TestOrderedTransfersKeepTheirDoubtWhenTheRequestIsSplit`. The reproducer passes.
