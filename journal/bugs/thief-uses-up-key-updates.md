# A thief used up the member's updates, and the runbook then stopped its payments

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** After eight updates by a stolen key and a voted replacement of all keys, the member revoked its payment key as the runbook said, and could not set another for 6 hours.

**Cause.** The rate limits belong to the member, and a voted replacement does not refill them.

**Fix.** In version 5, a vote that changes a member's administration key fills all of that member's buckets. Two thirds of the members bound how often that happens. The bucket of payload bytes that all members share is stored
under member 0, and is not refilled. An update without a vote refills nothing, or a member could start epochs without a limit.

On version 4, whose limits are frozen, the runbook omits the revocation after `--replace-keys`, which has already ended the pending payments.

**Test.** `TestVotedAdministrationKeyRefillsTheMembersUpdates`. The tester's script passes on version 5.
