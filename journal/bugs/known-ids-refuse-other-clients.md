# The list of known IDs refused clients in other languages

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** `GET /v1/transfers/known` from a Python client got 409 for the whole list once one ID was a retried row. Release 0.4.0 answers it.

**Cause.** A regression from [old-command-misreports-retried-row](old-command-misreports-retried-row.md), which took every such request without `Lindqvist-Explicit-Checks` for an old command.

**Fix.** The list is refused only with Go's default `User-Agent`, which the old commands send, or without any.

**Cost.** A proxy that replaces the `User-Agent` hides an old command, as it already did for single look-ups.

**Test.** `TestOnlyAPossibleReleasedCommandIsRefusedTheIDOfARetriedRow`.
