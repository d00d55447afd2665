# Bug: rotation-pays-stolen-transfers

**Found by** an independent tester (a model), testing the runbook's procedures for a compromise.

**Symptom.** A stolen root token submitted 4,000 rows. The member revoked its payment key, replaced the tokens and set a new key, as the runbook said. The rows then paid, and emptied the account.

**Cause.** The outbox keeps an acknowledged attempt whatever becomes of its token, and signs it again under a new key. The member's own transfers rely on that.

**Done.** The runbook now has the member wait for an empty outbox before it sets the new key. The script's control follows that step, and nothing pays.

**A suspended member** cannot revoke its payment key, so it could not follow those steps, and its reinstatement paid the held transfers. An independent tester (a model) found that, testing
promotions and the runbook. The runbook now delays the reinstatement by `max_lifetime_ms`. In one run each on real processes, 2 of 2 pending transfers paid without that wait, and 0 of 4 with it.

**Open in release 0.3.0.** No command cancels an attempt, so the member cannot pay for up to `max_lifetime_ms`. The node cannot drop them by itself: the thief and the member share the root token,
and the outbox's format does not record a named one. No fix of the node was built.

**Ended** by [protocol version 4](../decisions/security/fences.md).
