# A backup revealed the references in memos

Found by an independent tester (a model), testing access control. The reproducer is `backup-reveals-references`.

**Symptom.** With only a backup, 1,000 guesses of an `EndToEndId` confirmed exactly the two real ones.

**Cause.** The history index hashed decrypted references with a key that its manifest stores.

**Fix.** A reference is first hashed with a secret that is derived from the memo keys and never stored. The key scheme has a new
version, so the first start deletes the old index.

**Cost.** One more SipHash per reference, and one rebuild of the index, in proportion to the member's history. Earlier backups still
have the old index.

**Tests.** `TestStoredIndexConfirmsNoReferenceWithoutTheSecret`, `TestReferenceSecretFollowsTheSetOfMemoKeys`.
