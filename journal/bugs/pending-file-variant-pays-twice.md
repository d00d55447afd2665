# Bug: pending-file-variant-pays-twice (open)

**Found by** an independent tester (a model), testing payment files. **Promises:** G4, G7, G21. Release 0.2.0 pays twice even after the first run is final.

**Symptom.** A secondary stored three files while its outbound links were blocked. At the primary they ran again with an ID added, a mistyped reference and a removed UETR. Each row was paid twice, in 11 of 11 runs.

**Cause.** A variant has other IDs, so the ledger's duplicate check cannot detect it. The checks for it read only the ledger and the node's own outbox.

**Attempt.** The [wait for a later checkpoint](lagging-node-pays-file-twice.md) closed only the case of a first run that is final, and was undone. No wait covers a node that is cut off, unless every file is refused
while the member's other node is down. All variants of a file would need one shared ID on the ledger, derived from the first payment's content. That was not built.

**Test.** `TestKnownIssuesStillShow/pending-file-variant-pays-twice`.
