# Bug: released-backup-attestation-untested

**Found by** an independent tester (a model), reviewing what the tests check.

**Symptom.** A backup of 0.1.0 has no signature, so a node that restores one must wait until the signers attest its state. The only test
of such a backup deleted the file `unconfirmed` first, and so skipped that step. Also, the command in docs/guarantees.md for running one
test silently skipped every test of the full tier.

**Cause.** That test runs one node, which has no signer to ask.

**Fix.** `TestSignersAttestAReleasedBackupAndCompleteItsHistory` restores the backup and keeps the file. The node must stay `syncing`
beside one signer of four, and become `ready` without a gap beside three, with the stored transfers and statement. The old test stays,
for what a single node serves. The documented command sets `LINDQVIST_TESTS=full`. The product did not change.
