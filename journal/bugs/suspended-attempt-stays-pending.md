# An expired attempt stays pending during a suspension

Found by an independent tester (a model), testing known issues. The reproducer is `suspended-attempt-stays-pending`. It is fixed in protocol version 3.

**Symptom.** An attempt past its expiry stays `pending` while its member is suspended, or lacks a payment key in protocol version 1.

**Cause.** `expired` needs a final marker, and the ledger refuses every operation of a suspended member.

**Rejected.** The node could store the expiry, report it, and write the marker after the reinstatement. An attempt at the member's other node
could then pay first, and so could a plain repeat after a lost disk. Both turn a delay into a payment after `expired`.

**Why versions 1 and 2 have no fix.** `expired` promises that a plain repeat never pays, at any node of the member and after a lost disk. A node with an empty disk knows only the ledger. Those versions
give a suspended member no entry, and no other member can write under its IDs. So the ledger is the same whether or not the ID was ever sent, and after the reinstatement that node must either pay
the repeat or refuse every new ID. The same holds for a revoked payment key in version 1. `pending` is the only true status there.

**Fix.** In protocol version 3, a suspended member may sign expiry markers. Its router no longer puts them in one batch with token revocations, which stay unauthorized.

**Cost.** A suspended member can still add markers, within its entry and byte quotas. A lower quota weight or a removal ends that.

**Tests.** `TestSuspendedMemberWritesOnlyMarkersInVersion3`, `TestAttemptExpiresInVersion3WhileItsNodeCannotPay`. The reproducer passes with `--version-3`.

**Expected failure on version 2.** `TestKnownIssuesStillShow` runs the script `suspended-attempt-stays-pending.py` of `internal/lab/knownissues`.

**A hole in the first fix.** An independent tester (a model), testing protocol version 3, found that an attempt at another member's node still stayed pending (`suspended-relayed-attempt-stays-pending`). The debtor's node refused the forwarded batch, whose key cannot pay. It now takes expired attempts under the registered payment key during a suspension, also from a client (`TestSuspendedMemberConfirmsAnExpiryAtAnotherNodeInVersion3`).
