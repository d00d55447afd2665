# A creditor that had skipped a part of the ledger could not prove an earlier payment

Found by an independent tester (a model), testing the storage fixes. It is a case that the fix of [outcome-unknown-forever](outcome-unknown-forever.md) missed.

**Symptom.** The debtor's look-up stayed 410 after the loss of its disk, while the creditor's node gave `final`.

**Cause.** A source proved entries only in the requester's current ledger size. The creditor lacked the Merkle nodes of its own gap, which no archive had.

**Fix.** After such a refusal, the node asks again with the ledger size 0. The creditor then proves its entries in the checkpoints of their receipts, and sends the certificate. Release 0.4.0 responds to that request with nothing.

The requester cannot link that checkpoint to its own log. So it takes the certificate only if a quorum of the current signers has signed it with their current keys, which keeps retired keys from inventing a payment.

**Rejected.** Assembling the missing nodes from other members: each keeps only those beside its own entries.

**Cost.** One more request per refused range, and an optional certificate in its response.

**Left.** After a change of those signers' keys, nothing authenticates the old certificate, and the look-up keeps its refusal. That is the known issue `creditor-proof-fails-after-key-rotation`.

**Tests.** `TestCreditorWithALaterGapProvesAPaymentByItsStoredCertificate`. Its case with a retired key shows what is left.
