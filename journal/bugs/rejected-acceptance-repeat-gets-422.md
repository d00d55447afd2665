# Without the old memo key, the repeat of a rejected acceptance gets 422 (open)

**Found by** an independent tester (a model), testing fixes of the API.

**Symptom.** An acceptance was rejected with `NOOR` after a refusal. The member replaced its memo key and lost the old one. The repeat got 422, "cannot decrypt the memo", instead of the stored state. Both mean that nothing was accepted.
The repeats of a final acceptance, a refusal and a return keep their state.

**Cause.** `buildFromBasis` checks that the memo is readable before it knows that the request is a repeat.

**Open.** No code was tried, and there is no test. `refuseUnlessRepeat` alone would let an expired acceptance of protocol version 3 be sent again for a memo that the node cannot read.
