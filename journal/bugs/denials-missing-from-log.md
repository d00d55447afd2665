# The log lacked the denials that a handler decided

**Found by** an independent tester (a model), testing tokens and access.

**How it showed.** A self-approval, a scope escalation and three attempts to read memos got 403 and left no record.

**Cause.** Only the route's scope check and the limits logged. One rate limit served all callers.

**Fix.** `dispatchRequest` logs every denial that a handler returns, and each token has its own rate limit.

**Tests.** `TestDenialByAHandlerIsLoggedDespiteAFloodWithoutAToken`. The reproducer finds all six records.
