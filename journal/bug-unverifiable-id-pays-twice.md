# An old ID paid again at a node that lacked its history

Listed among the known issues of release 0.2.0, and reproduced by a model. The reproducer is `unverifiable-id-pays-twice`.

**Symptom.** A member lost its disk, every other node had pruned the payment, and the duplicate window had passed. With `accept_unverifiable_ids`, the repeat paid again.

**Cause.** The node took the operator's word that no old ID would come. A false `not_sent_before` has the same effect at another member's node.

**Fix.** Partial. The creditor keeps every payment that it has received. Such a node now asks the creditor's nodes for each ID before it admits the request, and gives 410 with the position
if one reports it. The report needs no proof, since a false one blocks only a payment to its sender. The two messages are optional types.

**Open.** Without a report the node pays after 1.5 s: if the creditor's node is down or of release 0.2.0, or beyond its limit of 20,000 IDs per second. Refusing instead would stop, for
good, the payments that the setting exists to permit. An ID that is used again for another creditor, or between own accounts, is not found either.

**Cost.** A round trip to the creditors per request at such a node, and 1.5 s if one is silent. That includes every client-signed batch that a pruning node relays.

**Tests.** `TestNodeWithoutHistoryPaysNoIDThatItsCreditorHas`, `TestSilentCreditorOnlyDelaysAnUnverifiableID`. The script `unverifiable-id-pays-twice.py` of `internal/lab/knownissues` shows the rest.
