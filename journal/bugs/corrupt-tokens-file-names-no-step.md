# A corrupt file of the tokens named no recovery step

**Found by** an independent tester (a model), testing the operator's tools.

**How it showed.** One flipped bit in `tokens` or `usage` kept the node down, and no message or page said what to do.

**Cause.** The store hid the corruption from the node's table of steps, which are all for the data directory, and had no step of its own.

**Fix.** The error names the file to move out, and what that costs.

**Test.** `TestCorruptFileNamesARecoveryStepThatWorks` follows both steps. The reproducer passes.
