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

**Fix.** Partial. With the setting, an ID must be dated 14 hours later than otherwise, which covers every time zone. Every node knows the IDs of the duplicate window, so with the default of 24 hours no new ID is refused.

**Open.** An ID that was paid more than 14 hours ahead of its time can still pay again, so the setting stays, and stays off. A repeat at the ID's time looks exactly like a new payment. Asking the creditor, as above, fails for another creditor.
Only IDs that depend on the activation's checkpoint would be provably new, and every client would have to change for those.

**Cost.** With a window below 15 hours, such a node pays nothing until the difference has passed.

**Test.** `TestTrustedDatedIDExcludesEveryTimeZone`.
