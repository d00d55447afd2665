# Bug: replaced-machine-expires-future-ids

**Found by** an independent tester (a model), testing the fix of [replaced-secondary-strands-transfers](replaced-secondary-strands-transfers.md), which caused it.

**Symptom.** On version 3, after a revocation, the replacement of a secondary and a new payment key, the old machine's keys sent a newly signed, expired batch. The primary emitted an expiry event for that invented transfer, and the first real payment with its ID got 409.

**Cause.** The handoff session admits a former identity key, and the node cannot tell when a retired payment key signed a batch. By reading, that lasts about 70 minutes, and a removed secondary or a faulty member could already deliver such a batch.

**Fix.** A handoff session takes a batch only under a payment key that no revocation has followed. That covers the machine's earlier keys, and the batches of
other members, which the node used to relay under any key. A key that was only rotated still counts, because a member revokes one that is stolen.

A former identity key could also open sessions without a time limit. That now ends 7 days after the latest expiry that an attempt from before the replacement can have.

**Rejected.** The same rule for a removed secondary would undo [handoff-stalls-after-key-revocation](handoff-stalls-after-key-revocation.md), and another member's node could
still forward the batch. That remainder is [revoked-key-expires-future-id](revoked-key-expires-future-id.md).

**Cost.** An honest node's batch looks like a thief's, so [revocation-strands-replaced-secondary](revocation-strands-replaced-secondary.md) is open. Release 0.2.0 has that too.

**Tests.** `TestHandoffSessionExpiresNoIDUnderARevokedPaymentKey` and `TestHandoffPeriodStartsWithTheReplacementAndEnds` failed without the fix.
`TestRevocationExcludesEveryEarlierPaymentKeyFromAHandoffSession` covers the rule. In the reproducer the ID has no event, and its payment is final.
