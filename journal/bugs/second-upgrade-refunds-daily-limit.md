# A second upgrade refunded a token's unpaid payments again

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** After going back to release 0.3.0 and upgrading again on one day, a token paid 1,999 of a limit of 1,000.

**Cause.** Release 0.3.0 keeps the sum and drops `CountedSize`, so the node replayed every refund against a sum that had them already. A node that had lost its tokens directory did the same with the whole limit that it assumes as spent.

**Fix.** A sum that does not derive from the entries still to be read is marked `isRecounting`. Entries then raise its lower bound and refund nothing, until the count has reached a current checkpoint. The file now always has `CountedSize`.

**Cost.** A payment that ends unpaid while such a node is down stays counted for that day.

**Left.** A token whose `expires_at` release 0.3.0 has dropped still gets 401, unless another node has it.

**Tests.** `TestSumOfTheLastReleaseGetsNoEarlierRefund`, `TestLostSumIsNotLoweredByEarlierRefunds`.
