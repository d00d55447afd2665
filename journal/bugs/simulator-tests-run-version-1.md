# Bug: simulator-tests-run-version-1

**Found by** a review (by a model) of the tests that docs/guarantees.md cites.

**Symptom.** Most cited simulator tests ran only protocol version 1, although new ledgers use version 2.

**Cause.** The fixture's default is version 1.

**Fix.** They run on each version, with their limits, seeds and workloads unchanged. Two failures were real. The day without a quorum did not finish on version 2; see [short slots](short-slots-never-resume.md). It then resumed only after 16 s, until `restarted-signer-ignores-nominators` was fixed. And `sponsor-equivocations` built headers without a stride, which version 2 refuses, so that attack had never been run there.

Eight other attacks had an effect count of 0, because version 2 has no failed views and quarantines late producers. They now count what the Byzantine members send, or the latency. The two attacks on nominations need turns, so they pause two honest signers for 15 s, and must resume within 12 s.

**Cost.** Those tests run twice. On a loaded machine, the day takes 280 s on version 2 and 115 s on version 1.

**Tests.** Every caller of `runOnEachVersion`, among them `TestEveryAttackTakesEffectAndIsSurvived`.
