# A cancellation that held an expiry marker had two outcomes

Found by an independent tester (a model), testing what a faulty member can send.

**Symptom.** The ledger page showed `rejected`, the look-up `expired`, and the receipt got 409.

**Cause.** A cancellation is described by the attempt that it holds, whatever its kind, and the look-up took that for a marker of version 1.

**Fix.** An embedded expiry marker counts as no attempt, so the entry is a plain cancellation everywhere. Execution never reads that attempt, so no rule changes.

**Test.** `TestCancellationThatHoldsAnExpiryMarkerIsOnlyRejected`.

## Rule for version 5

None is needed for this bug. To keep a member from describing its own cancellation falsely, a batch could be invalid if a cancellation embeds an operation that has another key, or the kind of a cancellation, an expiry marker, a governance action, a token revocation or a fence.
