# A faulty node without a role had an old ID paid again

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A signing client repeated a transfer at another member's node after the duplicate window. That node passed the batch on unchecked, the ID paid twice, and the audit passed without a word.

**Cause.** Execution forgets an ID after the window. Only the receiving node checked older history.

**Fix in the node.** A producer looks up the IDs of each batch that a node relays for another member. It drops the batch if a replay could give one a second entry, or if it lacks the history to tell. An ID that is dated within the
newer half of the window needs no look-up. The audit lists every ID that took effect after an earlier outcome. It still exits with 0, since any member could otherwise fail every later audit and a closing's check with its own IDs.

Giving `send-batch.js` the Go client's rule was rejected: it learns whose node it uses from that node, which can lie.

A faulty producer can still put such a batch into its own block on version 4. Honest nodes cannot refuse that block, because validity must not depend on what a node has pruned.

**Fix in version 5.** An ID that may have a forgotten entry gets a position only in a batch that [a node of its member has attested](../decisions/payments/attested-ids.md). That file has the options, and the one case that is left on a ledger from before version 4.

**The same mistake.** A peer could forward a client's batch with one expired operation and one old ID to the debtor's node. That node adopted the first and sent the whole batch, which producers took for checked. On a successor it
also adopted an ID of the predecessor. It now ignores such a batch, on every version.

**Cost.** One ID look-up per relayed operation with an old or undated ID; not measured. The drop is counted as `old_id`. On version 5, only the member's own nodes take such an ID, and a client's batch gets a second signature.

The script `faulty-producer-pays-old-id-again.py` has a faulty producer as a real process. The ID gets two entries on version 4, and one on version 5.

**Tests.** `TestFaultyProducerGivesAPaidIDNoSecondEntry`, `TestForgottenIDGetsNoSecondEntryWithoutAnAttestation`, `TestSuccessorNeedsAnAttestationForAnIDThatItsPredecessorMayHavePaid`, `TestNodeSendsNoForwardedBatchWithAPaidID`,
`TestForwardedBatchWithAnIDOfAPredecessorIsNotAdopted`, `TestProducersDropAnOldIDThatAnotherMemberRelays`, `TestAuditReportsAnIDThatPaysTwice`.
