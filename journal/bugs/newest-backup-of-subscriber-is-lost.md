# The runbook forked the ledger below a subscriber's newest backup

Found by an independent tester (a model), testing storage and the archive. The reproducer is `newest-backup-of-subscriber-is-lost`.

**Symptom.** After a loss of every disk, the overridden signers finalized another transfer at position 20, beside a running subscriber at 45.

**Cause.** A signer took only whole blocks. Its restart query went only to signers, and a finalization from history reached its voting only with the blocks.

**Fix.** An overridden signer queries every node, waits up to 3 s more for those that are no signers, and stays overridden until it has executed the highest finalization. It therefore never votes below one, also across restarts. It reaches that finalization [from filtered blocks](replaced-primaries-strand-returning-signer.md), so only other members' memos are lost.

**Rejected.** Giving the certificate to the voting machine and resuming would be undone by a restart of all signers, which forget it.

**Cost.** An override resumes up to 3 s later if a subscriber is down.

**Left.** A node cannot pass an entry of its own member whose memo no node has: no history takes such an entry. If that holds back more than a third of the signers, as in the reproducer, the ledger stays stalled until the members give that backup up. Their status and the runbook say so. Continuing needs a representation of a lost memo in every response.

**Tests.** `TestLedgerContinuesFromTheNewestBackupOfASubscriber`, `TestOverriddenSignersFinalizeNothingBelowASubscribersBackup`.
