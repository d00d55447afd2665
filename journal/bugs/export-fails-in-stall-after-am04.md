# Bug: export-fails-in-stall-after-am04

**Found by** an independent tester (a model), testing access control.

**Symptom.** `audit export` failed for the whole of a stall if the ledger's last entry lacked funds.

**Cause.** The export took its certificate from a look-up of that entry's ID, which is undetermined in a stall.

**Fix.** Commit 37c14e0 serves `receipt?position=` from the entry alone, and the export asks for that.

**Cost.** None.

**Tests.** `TestStalledNodeExportsALedgerThatEndsWithALackOfFunds`.
