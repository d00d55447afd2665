# A file with the nil UUID was sent in part

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `nil-id-sends-other-rows`.

**Symptom.** The check passed, and the node refused that row.

**Cause.** Only the node checked for it.

**Fix.** The file's check does too.

**Cost.** None.

**Tests.** `TestFileWithTheNilIDSendsNothing`.
