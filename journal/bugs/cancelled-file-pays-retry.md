# A retry paid after its file was cancelled

**Found by** reasoning, and reproduced by an independent tester (a model).

**Symptom.** `--cancel --file` succeeded, and a row's retry that another node held paid afterwards.

**Cause.** A row with a stated ID has no manifest, so the command saw no retry and cancelled only unused first IDs.

**Fix.** It also cancels the `retry_id` of each unpaid row with a stated ID. Each cancellation thus uses one of a UETR's 64 retries.

**Test.** `TestCancellationStopsTheRetryOfAStatedIDThatAnotherNodeHolds`.
