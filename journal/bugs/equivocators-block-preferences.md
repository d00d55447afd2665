# Bug: equivocators-block-preferences

**Found by** an independent tester (a model), testing under stress. It was the known issue `equivocation-flood-exceeds-limit`.

**Symptom.** Under `equivocation-flood` among 20 simulated signers, on `harsh` with 5% loss, 7 of the seeds 30003 to 30032 exceeded 12 s, with up to 15.1 s and 295 refusals.

**Cause.** Signers agreed on a block whose slot they had already passed, and their preferences then did not move on, for three reasons.

1. A signer prefers no block that omits acknowledged blocks of over a third of the producers. That count included the equivocators, whose blocks no honest producer cites.
2. An honest block cited about 120 equivocations, which signers fetched two per round trip, because a request for an unknown hash may return a body of any size.
3. The agreed block had more equivocations in its past than a producer's quota allows, so nobody extended it, while signers prefer only its descendants.

**Fix.** The count omits equivocators and demoted producers. For the hashes beyond that window a node requests the headers, all at once. A header is small, and its body is then fetched within the usual budgets.
The past of the supported block is exempt from the quota.
Wider windows were rejected, since they would weaken the bound on invented parents.

**What failed.** Dropping the count once the best preferable block is 8Δ to 10Δ old shortened some stalls, but let a chain that merges nothing win (`TestChainThatMergesNothingIsNotPreferredForLong`).

**Result.** The same 30 seeds have no refusal. 27 stay below 7 s, and the others take 9.0, 9.8 and 10.7 s. The last took 12.03 s without the third fix, and still needs a nominator.

**Cost.** A few header requests for a block with more than four unknown parents.

**Tests.** `TestBlocksThatHonestProducersDoNotCiteBlockNoPreference`, `TestRootRequestsTheHeadersOfAllUnknownParentsAtOnce` and `TestEquivocationFloodKeepsThePromisedLatency`.
