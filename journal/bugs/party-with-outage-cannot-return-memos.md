# A party that had skipped a part of the ledger could not return its memos

Found by an independent tester (a model), testing the fixes of the archive. The bug was in the repair of [false claims](restarted-keeper-claims-missing-memos.md), which no release has.

**Symptom.** Under release 0.4.0, the signers deleted ten entries on false claims. Their only party then had an outage, and caught up from a snapshot. After the upgrade the keepers never got the memos, although that party ran and had them. It then lost its disk, and with it the last copies.

**Cause.** A keeper asked the party for the entry with its audit path in the keeper's ledger size. A party lacks the Merkle nodes of the entries that a snapshot skipped, so it responded with an empty page.

**Fix.** The keeper already has the entry's core, whose leaf hash covers the envelope. It asks for the entry without a proof, as a page request with an empty range, and compares the two leaf hashes.

**Rejected.** Responding to an ordinary request without the proof: a download of one entry would count that as a false response.

**Cost.** None. Release 0.4.0 responds to an empty range with an empty page.

**Test.** `TestPartyWithoutAnAuditPathSuppliesItsEnvelopes`, in which the other party forges the envelope. The script `party-with-outage-cannot-return-memos` shows it on data directories of release 0.4.0.
