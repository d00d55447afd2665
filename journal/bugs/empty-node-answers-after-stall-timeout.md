# A node with an empty disk served the opening balance after 30 s without peers

Found by an independent tester (a model), testing signers and lost disks.

**Symptom.** A replaced node that reached no peer turned `stalled` at ledger size 0. It served the opening balance, 404 for final transfers, and an empty camt.053.
A restored backup did the same, and every guard that tests for `syncing` lapsed.

**Cause.** The stall timeout ended `syncing`, whatever the node had.

**Fix.** There are now two facts, and no timeout sets either.

- `HasCaughtUp`: this run has committed a checkpoint from after its start, [by the signers' clocks](late-clock-marks-old-checkpoint-current.md). Guards that need every earlier entry read it.
- The ledger is *continuous*: it has caught up at some time since this data directory was created, restored or copied. Only then does a stall end `syncing`. The file `continuity` keeps that across restarts, with the
  file ID of `votes/`. A directory of an earlier release has none, and counts as continuous if its vote log is intact and its ledger is not empty.

A node whose ledger is not continuous still gets there in a stall, once [enough signers](lying-signer-confirms-old-ledger.md) report that they vote and hold no later checkpoint.

A second tester (a model) restored a backup and moved the node's intact `votes/` beside it. That looked like a directory of an earlier release, and the node served the backup's balance. So `restore` now writes the file too.

**Rejected.**

- Always `syncing` without a new checkpoint. The closing of a dead ledger restarts its nodes and then exports from them, and a read-only ledger never gets a checkpoint.
- The vote log's state alone, as the report suggested. It is intact after `state/` is moved out, and after a signer's recovery that precedes its catch-up. A plain member's log never becomes intact again.
- No way out. Four tests read a restored backup or an old disk on an isolated node, as an operator would after the network's end. `override-recovery` now permits that, and those tests use it.

**Cost.** A node with a replaced disk refuses reads for a whole stall if it is connected to too few signers, as a plain member of a large network is. One new file, which earlier releases ignore.
Not noticed: a copy of a 0.4.0 directory at its first start with this release, an image of the whole machine, and a rollback in place at a node that does not vote. The runbook forbids old images.

**Tests.** `TestOnlyAContinuousLedgerIsServedAfterARestartWithoutPeers`, `TestEmptyNodeServesAStalledLedgerThatAQuorumConfirms`.
