# Bug: latest-cursor-is-not-exposed

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A consumer that started at `latest` had no cursor until its first event, and lost the credits of a restart.

**Cause.** The Go client skipped the `start` event, and `events` gave up after 0.7 s.

**Fix.** The stream yields `EventStart`, made from the first message's ID, so a node of 0.1.0 gives one too. The event beside the final error has the cursor. `events` prints the start, and reconnects without a limit once it has connected.

**Cost.** A consumer from `CursorLatest` gets one event without an operation.

**Tests.** `TestStreamFromLatestYieldsItsStartCursor`, `TestEventsPrintsItsStartCursorAndOutlastsAnOutage`.
