# A faulty node without a role had an old ID paid again

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A signing client repeated a transfer at another member's node after the duplicate window. That node passed the batch on unchecked, the ID paid twice, and the audit passed without a word.

**Cause.** Execution forgets an ID after the window. Only the receiving node checked older history.

**Fix.** Partial. A producer looks up the IDs of each batch that a node relays for another member. It drops the batch if a replay could give one a second entry, or if it lacks the history to tell. An ID that is dated within the
newer half of the window needs no look-up. The audit lists every ID that took effect after an earlier outcome. It still exits with 0, since any member could otherwise fail every later audit and a closing's check with its own IDs.

Giving `send-batch.js` the Go client's rule was rejected: it learns whose node it uses from that node, which can lie.

**Open.** A faulty producer can put such a batch into its own block. Honest nodes cannot refuse that block, because validity must not depend on what a node has pruned.

**Cost.** One ID look-up per relayed operation with an old or undated ID; not measured. If every producer has pruned, such an operation pays only through its member's own node. The drop is counted as `old_id`.

**Tests.** `TestProducersDropAnOldIDThatAnotherMemberRelays`, `TestBatchMayRepeatOnlyAnIDThatExecutionForgetsDuringItsLifetime`, `TestAuditReportsAnIDThatPaysTwice`, `TestPaymentAfterAFailureIsARepeatOnlyInVersion4`.

## Rule for version 5

Let `T` be the time of the batch's reference, less half of `duplicate_window_ms`, plus `max_lifetime_ms`. An ID is *recent* if it is dated at `T` or later; execution then remembers any earlier entry for as long as the batch can get one.

An operation other than a governance action, a token revocation or an expiry marker gets no position, not even as expired, unless its ID is recent or its batch is *vouched for*. A batch is vouched for if it has a signature over its digest,
under a new domain, by an identity key that the current epoch lists for one of its member's nodes. A node adds that signature to a batch of its member once it has checked the IDs against its history. It is not a part of the digest.

A flag under the payment key would not do, since a client cannot know that an ID is new. Operations whose reference precedes the activation are exempt, so that pending ones keep their outcome. The cost is one more signature for each batch with an undated ID,
and that other members' nodes take only recent IDs.
