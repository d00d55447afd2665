# An earlier command paid a file of version 3 again

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** After the activation, the command of 0.1.0 paid a file that 0.3.0 had paid, and 0.3.0 paid an export of it with IDs.

**Cause.** The [check of those commands](rollback-pays-file-twice.md) skipped every payment without a fingerprint, so that a half-sent file of 0.1.0 with equal rows could finish.

**Fix.** Payments from before version 4 refuse such a request at any age. Exempting a request that repeats the payment's ID does not work: the command of 0.1.0 sends only its open rows.

**Cost.** That command cannot finish a file whose open rows equal an old payment; they go into a new file. Any client from before 0.4.0 that uses `omit_memos=true` with UUIDv4 IDs is refused for such a row until it sends
`Lindqvist-Explicit-Checks`. IDs of other versions are still unchecked, since that would refuse the ordinary traffic of those clients.

**Test.** `TestNoReleasedCommandPaysAFileOfVersion3Again`, with the three released executables.
