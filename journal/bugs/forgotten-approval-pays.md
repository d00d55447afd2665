# A restored tokens directory hides an approval from its approver's revocation

**Found by** an independent tester (a model), testing the fixes of revocations.

**Symptom.** A member's only node got back a copy of its tokens directory from before an approval. The approver's revocation succeeded, and the counter leg that it had approved then paid (H24).

**Cause.** `MayLackDescendants` selects only tokens with the scope `operate`. The copy has no record of the approval, so `ListApprovalsBy` is empty.

**Open.** Selecting every older token with the scope `approve` too would close it, at the cost of a 503 for `max_lifetime_ms` after a restored or moved directory. Revoking the requesting token ends the leg.
