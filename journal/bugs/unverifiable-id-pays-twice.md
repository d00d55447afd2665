# An old ID paid again at a node that lacked its history

Listed among the known issues of release 0.2.0, and reproduced by a model. The reproducer is `unverifiable-id-pays-twice`.

**Symptom.** A member lost its disk, every other node had pruned the payment, and the duplicate window had passed. With `accept_unverifiable_ids`, the repeat paid again.

**Cause.** The node took the operator's word that no old ID would come. A false `not_sent_before` has the same effect at another member's node.

**Fix.** Partial. The creditor keeps every payment that it has received. Such a node now asks the creditor's nodes for each ID before it admits the request, and gives 410 with the position
if one reports it. The report needs no proof, since a false one blocks only a payment to its sender. The two messages are optional types.

**A silent creditor.** At first the node paid after 1.5 s without a report, so a creditor that was down let the ID pay again. The member's own node now gives 503 instead, and holds
back the rows that compete with that one. No refusal is permanent: a creditor that has given up its own backfill reports what it has, one of an earlier release
is not waited for, and each node has a reserve of queries that others cannot use up.

**Open.** Another member's node still pays after 1.5 s. Every pruning node would otherwise refuse a true `not_sent_before` whenever debtor and creditor are down together, which is
the outage that relaying exists for. No node can find an ID that was paid to another creditor, or to one that lacks the history too: asking all members needs a
proof for each report, since any member could otherwise block any payment, and nobody holds that proof.

**Cost.** A round trip to the creditors per request at such a node, which includes every client-signed batch that a pruning node relays. With `accept_unverifiable_ids`, a creditor whose nodes are all
down cannot be paid until one returns, and delays the request by 3 s.

**Tests.** The five tests of that fix no longer existed in release 0.4.0.

## In release 0.4.0

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A client took its local time for UTC, so release 0.3.0 paid an ID that was dated ahead. Every node pruned it. With `accept_unverifiable_ids`, the repeat paid again.

**Cause.** The setting trusted the ID's time, which version 3 did not enforce.

**First attempt.** With the setting, an ID had to be dated 14 hours later than otherwise, which covers every time zone. An ID that was paid further ahead still paid again, since a repeat at the ID's time looks exactly like a new payment.

**Fix.** The setting has no effect any more. An ID is provably new if it depends on something that nobody knew on version 3, so the node admits a dated ID whose last 32 bits are the first of the block that activated version 4.
`/v1/network` states them as `id_suffix`, but only once execution enforces the time of every ID. An old random ID has them with a probability of one in 4 billion. The rule needs no trust, so it is always on, and also holds for another member's batch.

A constant suffix in `NewID` was rejected. It would need no change of programs, but a new client with a wrong clock could have such an ID paid on version 3.

**Cost.** A member that relied on the setting must change its IDs, and cannot pay in the first `max_lifetime_ms` of version 4. A `retry_id` and the random IDs of most commands lack the suffix, so at such a node a retry needs a new ID, and a command needs `--id`.

**Tests.** `TestIDThatVersion3PaidAtAnyTimeAheadIsNotPaidAgain`, `TestIDThatVersion3PaidAheadOfItsTimeIsNotPaidAgain`.
