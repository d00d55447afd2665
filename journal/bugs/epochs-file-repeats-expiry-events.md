# A start with a newer epochs file repeated old expiry events

Found by an independent tester (a model), testing the operator's tools. The reproducer is `epochs-file-repeats-expiry-events`.

**Symptom.** In protocol version 1, a consumer got the expiry of a transfer again, under a new cursor.

**Cause.** Before the trusted epoch, the outbox restored every logged attempt without reading its stored expiries, and later expired it again.

**Fix.** It reads those first, since they do not depend on the ledger.

**Test.** `TestStartBeforeTheTrustedEpochRepeatsNoExpiry`.
