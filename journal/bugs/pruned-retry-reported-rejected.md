# A pruning node reported a paid ID as rejected

Found by an independent tester (a model), testing the ledger. The reproducer is `pruned-retry-reported-rejected`.

**Symptom.** The creditor of a transfer that lacked funds reported `rejected` once it had pruned the retry, which paid another member.

**Cause.** The same as in [paid-id-reported-unpaid-after-snapshot](paid-id-reported-unpaid-after-snapshot.md).

**Fix.** [`Store.ResolveID`](../decisions/payments/id-resolution.md) is unknown for an unpaid entry of another member that precedes the ID index.

**Cost.** As there.

**Tests.** `TestUnpaidAttemptIsNotReportedIfMissingHistoryFollowsIt`.
