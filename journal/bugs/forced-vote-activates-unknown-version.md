# Bug: forced-vote-activates-unknown-version

**Found by** an independent tester (a model), testing upgrades and governance.

**Symptom.** With `--force`, every node accepted votes for version 3, and exited for good at the activation.

**Cause.** For a version that the node lacked, every peer of its own release counted as upgraded, and so did the node itself.

**Fix.** Every node, the own one included, must advertise the version. The test of the manual activated an unknown version through this hole. It now requires the refusal, and a test of the node checks the halt with votes that bypass the guard.

**Cost.** None.

**Tests.** `TestNodesRefuseAnUnknownVersionAndHaltIfItIsActivated`, `TestMembersFollowTheGovernanceManual`.
