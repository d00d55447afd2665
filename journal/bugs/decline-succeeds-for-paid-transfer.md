# A decline succeeded although its payment was final

**Found by** an independent tester (a model), testing access control.

**Symptom.** A pacs.008 that was resent with a later `CreDtTm` had two approvals. After one was approved and paid, the decline of the other got 200.

**Cause.** The decline took an ID with other memo bytes for another payment. So did a node that could not decrypt two encryptions of one memo.

**Fix.** The content no longer counts: a decline gets 409 while its ID is paid or pending, and the detail says if the content differs. Without a final cancellation, as in a stall or before protocol version 4,
it also fails while another approval of the ID is approved, or was used and may be pending at another node.

**Rejected.** Comparing messages without their headers would fix one case, and leave the node without the memo key.

**Cost.** The decline of a request that reused the ID of an unrelated payment gets 409 too. That approval [leaves the list](cancelled-payment-awaits-approval.md).

The tester's case `--missing-memo-key` looks the payment up with its memo, which such a node now refuses. The adapted copy in `internal/lab/reproducers/testdata/v4-access/` sets `omit_memos`.

**Tests.** `TestDeclineFailsIfItsIDIsPaidWithAnotherMemo`, `TestDeclineFailsWhileItsIDCanPayUnderAnotherApproval`.
