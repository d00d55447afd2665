# A node with a late clock marked an old checkpoint as current

Found by an independent tester (a model), testing signers and lost disks.

**Symptom.** For up to 160 ms after a start with a clock an hour behind, the node served the end of an earlier epoch with `is_current: true`, and 404 for a final credit.

**Cause.** "After the start" was corrected by the signers' clock offset, but an offset that was not measured yet counted as zero.

**Fix.** `HasCaughtUp`, which `ready` requires, is set only with a measured offset, and then stays set. A node that reaches no signer takes the producers' median, because the guarantees need only one honest peer with a role.
The only signer of a ledger needs no comparison.

**Rejected.** The barrier of `WaitForNewCheckpoint` needs no honest first peer, but it takes a quorum of samples and 1.25 s. A node that reaches one signer would never become ready.

**Cost.** A start can take up to one clock update (250 ms) longer. A late clock together with a lying signer as the only measured peer is still believed.

**Test.** `TestLateClockDoesNotMakeAnOldCheckpointCurrent`.
