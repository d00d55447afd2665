# A revoked token paid at a secondary that returned through a snapshot

**Found by** an independent tester (a model), testing storage.

**How it showed.** The revocation lay in the secondary's history gap. The token paid as soon as the backfill ended.

**Cause.** "Not found" in a gap was taken for absence, and cached by the ledger's size, which a backfill does not change.

**Fix.** The look-up has a third result, unknown, for a token that is older than the gap's end, and nothing is cached during a gap. Such a token cannot pay, approve or create tokens. A token from after the gap works, so a member whose gap never closes can replace its tokens. A member's only node still takes decisions from it, because every incoming payment would otherwise time out.

**Tests.** `TestRevocationInAHistoryGapIsNotTakenForAbsent`. The reproducer gets 401.
