# A restarted signer ignored the nominators

Found by an independent tester (a model), testing under stress. The reproducer is `restarted-signer-ignores-nominators`.

**Symptom.** On `harsh`, a stall that a signer's restart should have ended lasted 14 s longer.

**Cause.** Signers follow nominators after 20Δ without a finalization. A restarted one counted that from its start, and again from the
end of its restart query, so it cast regular votes that nobody joined.

**Fix.** The pacer counts from the slot of the last finalization, whether that is restored, revealed by a reply or the end of the
previous epoch. The start counts only on a ledger that has never finalized.

**Tried.** Counting from genesis too broke two tests whose signer starts at slot 100, and would start most new ledgers with a nominator.

**Cost.** After a restart of all signers, a nominator selects the first checkpoint.

**Tests.** `TestRestartedSignerFollowsNominatorsOnlyIfTheLastFinalizationIsOld`.
