# `restore --fill-gaps` imported entries that the ledger did not have

Found by an independent tester (a model), testing storage and the archive. The reproducer is `fill-gaps-imports-abandoned-entries`.

**Symptom.** After a loss of every disk, a backup from beyond the restored ledger filled a gap with five false credits, and hid the true ones.

**Cause.** The command trusted any backup of the same member and genesis.

**Fix.** It imports nothing until the backup's ledger is proven to be a prefix of the node's. It first compares the ends of the epochs and the Merkle nodes that both stores have. If that decides nothing, it connects to the peers and asks for the backup's last position, proven in the node's own root. A contradiction refuses the backup, whatever the flags. Without any proof the command refuses too, unless the operator states with `--assume-same-ledger` what only the operator can know.

**Rejected.** Shared nodes alone depend on the two sizes. Counts and balances miss a branch with equal sums, and say nothing while a part of the gap is open. Importing first and verifying at the next start would serve the false entries meanwhile.

**Cost.** The command may listen on the peer port and wait up to 22 s for peers. It needs the new flag if no reachable node has the backup's last entry, or if the backup is ahead of the node.

**Left.** A node that has imported such entries under 0.4.0 does not notice that. Its operator must move `state/` and `blocks/` away.

**Tests.** `TestGapsAreFilledOnlyFromABackupThatTheLedgerContains`, whose ledger size leaves the stores no shared node.
