# `update --secondary` published keys that the secondary had not loaded

Found by an independent tester (a model), testing the known issues. The reproducer is `secondary-rotation-locks-node-out`.

**Symptom.** The command succeeded through the primary, and the peers then refused the secondary.

**Cause.** Two new keys without that node's state were taken for a new machine.

**Fix.** Only an update that also has an address, as the file of `keygen secondary` does, describes a new machine. Any other needs `--other-node-state`.

**Cost.** None.

**Tests.** `TestRotationOfBothKeysOfARunningSecondaryNeedsThemLoaded`.
