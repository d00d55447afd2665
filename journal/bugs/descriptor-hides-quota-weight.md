# A founder could give itself 6,553 times the quota

**Found by** an independent tester (a model), testing earlier leads.

**How it showed.** `genesis` accepted a descriptor with `"quota_weight": 65535`, and printed nothing about it.

**Cause.** A descriptor holds a whole member, and its check did not cover that field.

**Fix.** A descriptor with a weight is refused, in `genesis` and in `propose --admit`, which share the check. A ledger that was founded with one keeps it until a vote.

**Tests.** `TestDescriptorCannotStateAQuotaWeight` failed before. In the reproducer, `genesis` exits with 1.
