# A second upgrade refunded a token's unpaid payments again

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** After going back to release 0.3.0 and upgrading again on one day, a token paid 1,999 of a limit of 1,000.

**Cause.** Release 0.3.0 keeps the sum and drops `CountedSize`, so the node replayed every refund against a sum that had them already. A node that had lost its tokens directory did the same with the whole limit that it assumes as spent.

**Fix.** A sum that does not derive from the entries still to be read is marked `isRecounting`. Entries then raise its lower bound and refund nothing, until the count has reached a current checkpoint. The file now always has `CountedSize`.

**Cost.** A payment that ends unpaid while such a node is down stays counted for that day.

**Expiries.** Release 0.3.0 also drops `expires_at`, after which the token was listed as valid and got 401. The file `expiries`, which that release leaves alone, now restores it (`TestExpirySurvivesATokensFileThatRelease030HasRewritten`).
An expiry that was dropped before this release first opened the directory is lost, unless another node has it.

**Tests.** `TestSumOfTheLastReleaseGetsNoEarlierRefund`, `TestLostSumIsNotLoweredByEarlierRefunds`.
