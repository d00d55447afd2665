# A backup with invented expiries was accepted

Found by an independent tester (a model), testing the known issues. The reproducer is `altered-backup-invents-expiry`.

**Symptom.** The restored node sent an `expiry` event for a paid transfer, and reported an unused ID as `expired`.

**Cause.** An unauthenticated restore kept `outbox/expiries/` unchecked.

**Fix.** The whole outbox is set aside. An expiry is copied back only if the verified ledger has a marker after its expiry time, and no
payment of the ID before it. No signed offer is copied: its signature covers a memo that is not stored.

**Cost.** A genuine expiry without a marker is lost in such a restore, as after a lost disk. A marker of protocol version 1 does not
prove the amount or the creditor of its attempt.

**Tests.** `TestUnauthenticatedOutboxKeepsOnlyExpiriesThatTheLedgerConfirms`.
