# Bug: removed-signer-keeps-last-certificate

**Found by** an independent tester (a model), testing upgrades and governance.

**Symptom.** A signer whose vote the old committee needed was paused during its own removal. It cast the last finalize vote, committed the epoch's end and closed every peer. The others kept 4 of 5 votes for good.

**Cause.** The transport gave a removed node no peers, and so took its own commit as proof that the others had the certificate. Destroying an old identity key right after `update` rested on the same premise. The same line kept a removed node with a recent `epochs_file` from fetching its last entries (`removed-member-with-epochs-file-reads-nothing`).

**Fix.** A removed signer keeps accepting the signers of its last epoch, under that epoch's keys, and responds to them. It dials only the history lane of a connected one, so it adds no traffic once the others have moved on. A node counts as removed only once it has executed the removal. `update` with a new identity key returns only after a later checkpoint, which proves that a quorum entered the epoch.

Connecting until one signer shows the next epoch was rejected: that signer may be Byzantine, or fail.

**Cost.** `update` takes up to one checkpoint longer. An operator who stops a removed signer at once, or destroys the old key on the API's word without the command, can still stall the ledger until that node runs again; docs/governance.md has the step.

**Tests.** `TestRemovedSignerRespondsToSignersOfItsLastEpoch`, `TestNodeKeepsItsPeersUntilItHasExecutedItsRemoval`, `TestAwaitLaterCheckpointOutlastsTheCheckpointOfTheState`.
