# A cancellation that held an expiry marker had two outcomes

Found by an independent tester (a model), testing what a faulty member can send.

**Symptom.** The ledger page showed `rejected`, the look-up `expired`, and the receipt got 409.

**Cause.** A cancellation is described by the attempt that it holds, whatever its kind, and the look-up took that for a marker of version 1.

**Fix.** An embedded expiry marker counts as no attempt, so the entry is a plain cancellation everywhere. Execution never reads that attempt, so no rule changes.

**Test.** `TestCancellationThatHoldsAnExpiryMarkerIsOnlyRejected`.

**No rule in version 5.** A batch could be invalid if a cancellation embeds an operation with another key or of a kind that cannot be cancelled. That was not added: every node already describes such an entry alike, it concerns only its signer's own ID,
and the code for the entries of version 4 would have to stay.
