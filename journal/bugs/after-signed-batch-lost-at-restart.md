# After a restart, rows overtook the signed batch that they followed

Found by an independent tester (a model), testing the ledger's rules.

**Symptom.** Rows whose `after` named an operation of a client-signed batch executed before it after a restart, and were rejected with `AM04`.

**Cause.** The log holds no links. A restart treats it as one request, which had only the operations that the node signs.

**Fix.** The restored rows first wait for the outcomes of all restored batches of the node's own member. They do not wait for another member's batch, nor for one that has lost its authority, which could hold unrelated payments until they expire.

**Rejected.** Logging the link: release 0.4.0 could not read that item, and its own logs would still lose the order. Keeping each batch at its index among the rows: on version 3, each gap would cost one finalization.

**Cost.** One more finalization for the restored rows, if the log has such a batch. The link is still lost if the batch's key is replaced, the node restarts, and the client signs again.

**Test.** `TestRowsFollowAClientSignedOperationAfterARestart`.
