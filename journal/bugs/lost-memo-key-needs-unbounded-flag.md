# A node without an earlier memo key needed the flag that lets a rerun pay twice

**Found by** a review of the other cases of [equal-payments-flag-disables-all-checks](equal-payments-flag-disables-all-checks.md).

**Symptom.** For 14 days after a memo key was lost and replaced, only `--allow-equal-payments` passed. A mistyped rerun over 12 hours later then paid again. A successor accepted the bounded flag, but its refusals did not name it.

**Cause.** The check refused for the missing key before it looked at the bound.

**Fix.** A bound after that key's replacement covers every payment that the node cannot read, so the check proceeds. Those refusals now name the earliest such bound.

**Limit.** No bound replaces the newest key, or closes a gap in the member's history.

**Tests.** `TestBoundExemptsOnlyThePaymentsOfALostMemoKey`, `TestBoundExemptsOnlyThePaymentsOfAPredecessor`.
