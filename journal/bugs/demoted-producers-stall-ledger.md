# Demotions of the last live producers stopped the ledger for good

**Found by** an independent tester (a model), testing the core. It was a regression of the fix of [lying-signers-hold-most-producers](lying-signers-hold-most-producers.md).

**Symptom.** Two of seven signers crashed, which were also two of the four producers. A third signer was paused for 45 s. After its return nothing became final again.

**Causes.**

1. A producer that is no signer signs no finalization, so it counted as a signer that withholds its votes.
2. All counts of late blocks reached their maximum, and the tie gave every demotion to the live producers.
3. A nominator selects from its own chain, which has no block that is passed over.
4. Producers skip turns in a stall. Those counted as late, so no demotion lapsed.

**Fix.** Only a signer can withhold votes. Producers that are down are demoted first. All counts end once the final block has not changed for 20Δ, which is when nominations start.
The last rule alone ends any stall that demotions cause. The tester's script now resumes 2 s after the quorum's return.

**Cost.** Liars that cause a stall of 20Δ are no longer demoted after it. A limit of 40Δ made no measurable difference in 262 simulated attacks.

**Tests.** `TestDemotionsEndInAStall`, `TestProducersThatAreDownUseUpTheDemotions` and `TestOneLateBlockDemotesASilentSignerButNoOtherProducer`.
