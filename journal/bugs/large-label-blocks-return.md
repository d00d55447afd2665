# A transfer with a large label could never be returned

**Found by** an independent tester (a model), testing the ledger.

**How it showed.** A client-signed transfer with a label of 12,280 bytes was final, and every return of it got 422.

**Cause.** A return holds its original whole, under the same limit of 12 KiB that the original's own extensions can fill.

**Fix.** `POST /v1/batches` refuses, and producers omit, an operation of any kind with more than 1 KiB of extensions that it does not need. That is what the longest chain, a transfer in a recall in a refusal, has room for. It is no rule of validity, so a Byzantine producer or one of 0.2.0 can still include such a transfer. The creditor can then only send the money back as a new transfer. Closing that needs a protocol version that rejects the operation.

**Cost.** None known.

**Tests.** `TestBatchWithALabelThatNoReturnCouldHoldIsRefused`, `TestProducerOmitsATransferThatNoReturnCouldHold`. The reproducer gets 422.

**Protocol version 3** rejects such an operation with `FF01` (`TestVersion3RejectsALabelThatNoReturnCouldHold`). One that an earlier version applied still could not be returned:
execution hashes the whole original from the return's extension, and every released decoder rejects an extension of that size.

**Protocol version 4** allows 32 KiB of extensions, but only in a return, a recall and a recall's refusal. A transfer keeps 12 KiB, so the problem cannot recur. With the larger decoder alone,
a node on version 3 accepted such a return and kept it pending, so it now responds with 503 there. The tests are `TestTransferWithTheLargestLabelOfVersion2CanBeRecalledAndReturned`
and `TestNodeReturnsATransferWithTheLargestLabelOfVersion2`.
