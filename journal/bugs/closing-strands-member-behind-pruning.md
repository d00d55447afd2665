# At a closing, a member behind the others' retention never obtained its last entries

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** A subscriber stayed at 10 of 30 entries, also with the fresh epochs file that its log advised.

**Cause.** A snapshot needs a quorum's confirmation that its epoch is the latest, and a closing has no quorum. The epochs file replaced only one confirmation, at a signer that could vote.

**Fix.** A recent epochs file replaces any number of confirmations, if a quorum has attested the snapshot, now or in the offers that the remaining signers have stored. Forging that needs a quorum's keys, which can forge a replayed ledger as well. The stored offers stay valid after the signers have destroyed their keys.

**Cost.** None. The reproducer reads the events a second after the installation, before the backfill, and passes once it waits for the gap to close.

**Tests.** `TestRecentEpochsFileAndAQuorumsOffersReplaceALostQuorum`.
