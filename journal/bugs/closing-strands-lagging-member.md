# A lagging signer could not reach the last entries at a closing

Found by an independent tester (a model), testing the operator's tools. The reproducer is `closing-strands-lagging-member`.

**Symptom.** Only subscribers had the last checkpoint. The signer showed a paid transfer as pending, and `audit export-payments` succeeded there.

**Cause.** A holder requested only whole blocks, and the export accepted any status.

**Fix.** The signer [takes filtered blocks](replaced-primaries-strand-returning-signer.md). The export fails if the node does not report a paid transfer as final.

**Cost.** None.

**Tests.** `TestReturningSignerCatchesUpFromSubscribers`, `TestPaymentsExportFailsAtANodeThatLacksAPayment`.
