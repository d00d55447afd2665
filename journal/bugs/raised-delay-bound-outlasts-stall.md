# A raised delay bound outlasted the stall

Found by an independent tester (a model), testing the core. The reproducer is `raised-delay-bound-outlasts-stall`.

**Symptom.** After a stall in which a connected signer could not vote, finality took 25 s or more to resume.

**Cause.** Every nominator's turn with a connected quorum counted as evidence of a slow network. Δ reached 3 s, and a turn 25.6 s.

**Fix.** A turn counts only if votes of a quorum arrived in it. Signers repeat their uncertified votes, so that holds on a network that is
really slow. A Byzantine signer can fake it with useless votes, so each signer that becomes live also resets the raise, once per stall.

**Not built.** Counting only the turns that were notarized would never raise Δ for nodes that handle each nomination too late.

**Open.** By reasoning, a signer that alone reaches both sides of a partition still raises its own Δ. That matters only if the quorum needs it after the heal.

**Tests.** `TestTurnsWithoutAVotingQuorumDoNotRaiseTheDelayBound`, `TestEachReturningSignerResetsARaisedDelayBoundOnce`.
