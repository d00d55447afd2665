# The client of 0.3.0 reported an expired transfer as pending again

**Found by** an independent tester (a model), testing the clients.

**How it showed.** Its stream gave `tentative`, `expiry`, and at the next reconnection `reversal`.

**Cause.** Since version 4 an expiry is an entry, which the node announced as tentative. That client does not let an `expiry` end a tentative event.

**Fix.** No expiry is announced, as was the rule for markers.

**Cost.** A debtor learns of an expiry only when it is final.

**Test.** `TestExpiredEntryHasNoTentativeEvent`, which replaces the test that required the announcement. The reproducer passes.
