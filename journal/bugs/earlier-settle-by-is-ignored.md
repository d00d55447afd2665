# A repeat with an earlier `settle_by` was acknowledged

Found by an independent tester (a model), testing the known issues.

**Symptom.** A repeat of a reserved transfer with a `settle_by` got 202, and the transfer settled after that time.

**Cause.** `settle_by` was no part of an ID's content.

**Fix.** While the ID is pending, tentative or reserved without a decision, a `settle_by` that is new or earlier than the stored one gets `id_conflict`. So does a waiting request whose ID another node's copy with a later one has reserved.
A later or absent one stays a repeat, and a decided ID gives its outcome.

**Not changed.** An earlier `expires_at` stays a repeat, whose response has the stored expiry. The manual promises that a repeat never changes the expiry, clients compute it anew for each attempt, and it bounds no settlement. A cancellation ends an ID early.

**Cost.** A program that shortens `settle_by` in a repeat now gets 409. Two nodes can still each acknowledge one ID with different deadlines before either has seen the other's copy.

**Test.** `TestEarlierSettleByConflictsWhileTheTransferCanSettle`.
