# A failover node can take a transfer back to reserved (open)

**Found by** an independent tester (a model), testing the clients and connectors.

**Symptom.** The client had seen an accepted transfer as `final`. Its node failed, and a faulty failover node repeated its look-up and receipt from before the acceptance. `GetTransfer` returned `reserved` without an error.

**Cause.** Only a node enforces `min_ledger_size`. A receipt proves an entry, and never that no later one exists, so a check of its checkpoint's size would not help.

**Open.** No code was tried. The client would have to keep every terminal status that it has seen, without a bound, or read every later entry of the ledger. The same holds for an unproven `pending`. No terminal status can be forged this way.

**Test.** `TestFailoverNodeCanStillReplayAReservation` expects the failure.
