# A cut-off node refused a valid pacs.004 for good

**Found by** an independent tester (a model), testing the clients and connectors.

**How it showed.** The transfer was final elsewhere. The node responded with 422 `NOOR`, so neither a proxy nor the Go client tried the member's other node.

**Cause.** The defects of a message were returned before anything had asked whether the checkpoint was current.

**Fix.** At such a node, a file whose only defects are an unknown original, member or currency gets the 503 of a node that is not current, and the command waits. Any other defect is still reported at once.

**Test.** `TestStaleNodeRefusesNoMessageForWhatALaterCheckpointCanAdd`. The reproducer passes.
