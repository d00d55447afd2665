# A vote for an open proposal registered a revoked key again

Found by an independent tester (a model), testing governance. The reproducer is `open-proposal-restores-revoked-key`.

**Symptom.** On version 1, a member published the keys of an open `--replace-keys` proposal itself, and revoked the payment key. The deciding vote made that key valid again.

**Cause.** The guard let a proposal with an administration key overwrite every later change, as a thief's. It also compared only the opening with the present, and so missed a key that was set and revoked in between.

**Fix.** `CheckOverwrites` compares each epoch with the next. The exemption ends once the proposal's administration key has been registered: whoever did that gave up the old key's authority.

**Cost.** Such a proposal is outdated, and the member sets the remaining keys with `update`.

**Test.** `TestOpenProposalDoesNotRestoreARevokedKey`.

## Without the administration key

A review (by a model) noted that the exemption still held if the old administration key registered only the proposed payment key, and then revoked it. A Go test confirmed that on version 1.

A vote is now refused if it would restore a signing key that the member has had since the opening. A thief could use that to void the proposal, because version 1 has no proofs of
possession. Nodes therefore refuse an update with a proposed signing key, unless it also sets the proposed administration key. A thief with a node of 0.1.0 can still void it, and must be suspended first.

The tests are `TestProposedKeyThatTheOldAdministrationKeyRetiredDoesNotReturn` and `TestOldAdministrationKeyCannotRegisterAProposedSigningKeyInVersion1`.
