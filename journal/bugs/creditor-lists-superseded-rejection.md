# A pruning creditor listed a rejection that a later attempt followed

Found by an independent tester (a model), testing a record of clients' requests. The rule `listing-equals-model` of `recorded-check` shows it with `--timing short`.

**Symptom.** An incoming `AM04` returned to `status=rejected` once the creditor had pruned the marker of its retry. The look-up of that ID gave 410.

**Cause.** The listing kept a row whenever the look-up lacked history, although the ID index still had the position of the later entry.

**Fix.** A row is omitted if the node knows the position of a later entry or marker. That also covers a retry that paid another creditor.

**Limit.** A node whose ID index starts after that entry, as after a snapshot or [later pruning](superseded-rejection-returns-after-pruning.md), cannot know of it and keeps the row. That attempt was rejected, and no later one paid this member.
Omitting every such row would hide true rejections, and keeping other members' markers needs a new format of the member history.

**Replaced**, with its test, by [a rule that needs no other member's entries](superseded-rejection-returns-after-pruning.md).

**What that left.** For an ID that was retried before protocol version 4, the row could contradict the look-up at the same node. Omitting it again would bring back the row after pruning.
Such a row now has `is_superseded`. A node that has pruned the later attempt cannot set it, and its look-up gives 410. `TestCreditorListsTheSameAttemptsWithAnyRetention` checks the mark.
