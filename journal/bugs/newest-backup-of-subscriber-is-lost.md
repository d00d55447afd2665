# The runbook forked the ledger below a subscriber's newest backup

Found by an independent tester (a model), testing storage and the archive. The reproducer is `newest-backup-of-subscriber-is-lost`.

**Symptom.** After a loss of every disk, the overridden signers finalized another transfer at position 20, beside a running subscriber at 45.

**Cause.** A signer took only whole blocks. Its restart query went only to signers, and a finalization from history reached its voting only with the blocks.

**Fix of the fork.** An overridden signer queries every node, waits up to 3 s more for those that are no signers, and stays overridden until it has executed the highest finalization. It therefore never votes below one, also across restarts. It reaches that finalization [from filtered blocks](replaced-primaries-strand-returning-signer.md).

That alone left the reproducer's ledger stalled, because no node passed an entry of its own member without the memo. With 400 members, every signer has such an entry.

**Fix of the stall.** A server sends an old finalized block even if it lacks the requester's envelopes. The requester takes it only after it has polled every connected peer, and a quorum of the block's signers, itself included, lacks them.
That quorum includes an honest signer that once had the block whole, so it shows a loss of disks. A signer counts if it sends the block without them. `Unavailable` counts only at an overridden signer, because it also means pruning or an overload;
without that exception nobody could go first when every signer is a party. One result holds for a minute of ledger time.

The entry is then stored with its memo's descriptor. Responses set `is_memo_unreadable`, as for a memo that cannot be decrypted, and its receipt discloses no memo. If the node's archive later gets the envelope from the other party, responses have the memo again.

**Rejected.**

- Giving the certificate to the voting machine and resuming would be undone by a restart of all signers, which forget it.
- A timeout alone: a faulty peer could then strip the memos of a node that is behind pruned or overloaded signers.
- A new request flag: release 0.4.0 refuses it, whereas it already takes a block without its envelopes as unavailable.

**Cost.** An override resumes up to 3 s later if a subscriber is down. Lost memos cost 10 s per minute of such history. The state store no longer refuses a commit that lacks an own envelope, so the replica's check is the only one.

**Left.** The check of an unauthenticated backup still requires every own memo. The backfill [passes a lost one](lost-memo-leaves-permanent-gap.md). The check of payment files [compares the fingerprint](file-with-lost-memo-pays-twice.md) of such an entry.

**Tests.** `TestLedgerContinuesFromTheNewestBackupOfASubscriber`, `TestLedgerContinuesFromASubscribersBackupWithoutTheLostMemos`, `TestBlockIsTakenWithoutOwnEnvelopesOnlyIfAQuorumLacksThem`.
