# A signer that bridges a partition could delay the resumption (does not show)

**Found by** reading the code, with the fix of [raised-delay-bound-outlasts-stall](raised-delay-bound-outlasts-stall.md).

**Suspicion.** A signer that alone reaches both sides sees a quorum's votes in every failed turn, and raises its own Δ. Its turns would then be too long after the heal.

**Result.** Since [signers agree on their turns](signers-start-nominations-apart.md), one signer's Δ sets no length. With an exact quorum and a bridged partition of two minutes on `harsh`,
the slowest transfer after the heal took 2.1 to 3.7 s in three seeds. The bridge also completes a few checkpoints during the partition.

**Tests.** `TestSignerThatBridgedAPartitionDelaysNoResumption` and `TestFarSignerJoinsTheTurnsOfMoreThanAThird`.
