# A successor paid an ID that had expired before version 4

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A transfer expired on version 3, and its retry was paid. On the successor, the first request paid again.

**Cause.** The closing recorded an expiry marker under the marker's own ID.

**Fix.** It records the attempt's ID, and `export-payments` includes the content of expired and cancelled attempts that the node describes. Genesis binds the files that release 0.4.0 wrote, so a member's own node also looks for the ID's marker,
and for its retry, which covers an expiry of version 1 without an entry. On such a successor, another member's node can still admit an expired ID that is dated after all recorded ones.

**Cost.** Up to three binary searches of the file per own ID on a successor, and one for a new dated ID, which had none. All founders must audit with one release to get one genesis.

**Tests.** `TestClosingRecordsTheIDOfAnExpiredAttempt`, `TestIDIsUsedIfOnlyItsMarkerOrItsRetryIsRecorded`.
