# Signers that replaced their machines discarded the only whole copies

Found by an independent tester (a model), testing the operator's tools. The reproducer is `promotions-discard-unarchived-entries`.

**Symptom.** While a segment's keepers were down, every signer promoted its secondary and removed the former primary. After pruning, every node gave 410.

**Cause.** The promoted nodes had only filtered entries, and pruned them. A handover compared indexes, which a promotion does not change.

**Fix.** The promoted nodes keep the cores and complete them from the parties, as [the design](restarted-keeper-claims-missing-memos.md) describes. A handover follows the identity key, so the keepers fetch at once and the former primary's status warns.

**Rejected.** Refusing `remove-secondary` during a handover would also keep a stolen machine in the ledger.

**Cost.** While no node claims a range whole, each signer and producer that lacks its memos asks the parties, one entry per request.

**Tests.** `TestNewHoldersCompleteEntriesThatTheKeepersMissed`, `TestPromotionStartsAHandoverAtTheFormerPrimary`.
