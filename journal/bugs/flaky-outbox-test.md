# An outbox test that hung under load

CI found it: `internal/server/outboxservice` ran into the 60-minute timeout.

The cause was in the test. `TestAttemptWhoseExtensionWasRejectedIsNotListedAsUnresolved` submits an attempt and its extension, and
read sent batches until one *began* with the extension. If both reach the router before its next departure, they share a batch, and
the extension is second. The router correctly resends that batch until it is final. Each resend restarted the timeout of the read, so the
loop never ended.

With 24 processes on 4 cores, `GOMAXPROCS=32` and `-count 50`, 23 processes hung there. The test now commits a batch that holds only the extension.
