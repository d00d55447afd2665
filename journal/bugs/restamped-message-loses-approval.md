# A message that was resent with a new creation time could never use its approval

**Found by** an independent tester (a model), testing a record of clients.

**How it showed.** A gateway resent a pacs.008 with the current `CreDtTm` after each approval. Four requests got `approval_required`, and left four approvals of one UETR.

**Cause.** An approval's ID covers the whole memo, which includes the message's header.

**Fix.** If that ID is unknown, the node compares the payment with the token's other approvals of the same operation ID, without the header. That covers every kind of message and file, and a decline too.

**Rejected.** A new form of the ID would be unknown to a member's nodes of release 0.4.0, so that the unchanged repeat would need a second approval there.

**Cost.** Up to four more decryptions for a payment whose ID has other approvals.

**Test.** `TestApprovalCoversItsTransactionInAMessageWithAnotherHeader`.
