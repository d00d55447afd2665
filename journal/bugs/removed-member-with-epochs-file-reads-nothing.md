# removed-member-with-epochs-file-reads-nothing

It shares its cause and its fix with [removed-signer-keeps-last-certificate](removed-signer-keeps-last-certificate.md), whose entry has its finder, how it showed, and its tests.

**Tests of the shared fix.** `TestRemovedSignerRespondsToSignersOfItsLastEpoch`, `TestNodeKeepsItsPeersUntilItHasExecutedItsRemoval`, `TestAwaitLaterCheckpointOutlastsTheCheckpointOfTheState`.
