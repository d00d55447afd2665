# A node that began with a wrong clock paid beyond a daily limit

**Found by** an independent tester (a model), testing the core.

**How it showed.** A replaced node started with its clock 30 days behind, and a token limited to 100 USD paid 150 on one day. With the clock ahead, it still refused the token the next day.

**Cause.** The token store took its start time, and the day of a missing share, from the clock before the node had the signers' time.

**Fix.** A token from another node has no share until the ledger is current. The store then derives its start from the corrected time and the monotonic clock. A stored day or start in the future is moved to the present, which repairs a store of 0.2.0.

**Tests.** `TestNewStoreWithAWrongClockGetsItsDailyShareTheNextDay` and `TestStoredDayInTheFutureEndsWithTheCurrentOne`. The reproducer passes with the clock behind and ahead.
