# A thief used up the member's updates, and the runbook then stopped its payments

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** After eight updates by a stolen key and a voted replacement of all keys, the member revoked its payment key as the runbook said, and could not set another for 6 hours.

**Cause.** The rate limits belong to the member, and a voted replacement does not refill them.

**Fix, in part.** The runbook omits the revocation after `--replace-keys`, which has already ended the pending payments. The node cannot refuse the revocation, which must always work, and version 4's limits are frozen.

**Left.** The repair of the address and the registration of secondaries can still wait 6 hours each, as can a new payment key after a revocation. The tester's script revokes, so it still shows the bug.

## Rule for version 5

When an enacted proposal changes a member's administration key, it deletes that member's entries in `updateUsage`, `validationUsage` and every `version3Usage`. A vote of two thirds bounds how often that happens.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/thief-uses-up-key-updates` shows what is open.
