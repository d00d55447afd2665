# A cancelled transfer was listed against the description

Found by an independent tester (a model), testing the ledger's rules.

**Symptom.** The API's description said that a cancelled ID has no row in `GET /v1/transfers`. It has one, `rejected` with `DS02`, if the cancelling node held the transfer.

**Cause.** The text predated cancellations that hold their attempt.

**Fix.** The description states the actual rule, which is the more useful one: hiding the row would remove an acknowledged transfer from every listing. No code changed, so no new test exists.
