# A restarted signer ignored the nominators

Found by an independent tester (a model), testing under stress. The reproducer is `restarted-signer-ignores-nominators`.

**Symptom.** On `harsh`, a stall that a signer's restart should have ended lasted 14 s longer.

**Cause.** Signers follow nominators after 20Δ without a finalization. A restarted one counted that from its start, and again from the
end of its restart query, so it cast regular votes that nobody joined.

**Fix.** A restarted signer counts from the last finalization once it sees that others kept running: a nomination, or votes of more than a third
from between that finalization and its own start.

**Tried.** The first fix always counted from the last finalization. An independent tester (a model) found that this was a regression while builds are mixed: after
a restart of all nodes, signers of release 0.2.0 cast regular votes and the others followed nominators, so finality took 20 s to resume instead of 5 s. The reproducer
is `mixed-restart-delays-finality`.

**Cost.** A Byzantine signer's nomination can make some restarted signers join early, which at worst restores the old delay.

**Tests.** `TestRestartedSignerFollowsNominatorsOnlyIfOthersRanInTheStall`.
