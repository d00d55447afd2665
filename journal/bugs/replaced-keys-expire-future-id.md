# Bug: replaced-keys-expire-future-id

**Found by** an independent tester (a model), testing the fix of [replaced-machine-expires-future-ids](replaced-machine-expires-future-ids.md), which misses this case.

**Symptom.** A thief with the administration key registered its own keys, and a vote replaced them. It then handed over an expired batch. The member's stream had an event for a transfer that nobody sent,
and its first payment with that ID got 409. No money moved.

**Cause.** `hasUnrevokedKey` assumes that a member revokes a stolen key, which one without its administration key cannot.

**Done.** The runbook now has the member revoke its new key too, and set another. The script's control shows that this suffices.

**Open.** The node could refuse every key that a vote has replaced. That was not built, since after lost keys it would leave an honest machine's pending transfers without a terminal status,
as in [revocation-strands-replaced-secondary](revocation-strands-replaced-secondary.md).

**Test.** The expected failure `TestKnownIssuesStillShow/replaced-keys-expire-future-id`.
