# A restarted subscriber claimed entries whose memos it lacked

Found by an independent tester (a model), testing storage and the archive. The reproducer is `restarted-keeper-claims-missing-memos`.

**Symptom.** Four keepers were killed for 3 s. They then confirmed ten entries that they held only without memos, the signers deleted their copies, and every node gave 410.

**Cause.** `state/filtered-ranges` listed the entries that were *not* whole, and everything else counted as whole. The first commit after a start skipped an update of that list, and the next one stored the hole. Any absent or outdated file had the same effect.

**Fix.** A claim now needs positive evidence. An entry of the state counts as whole only once the node has seen its blocks whole, at the commit or in a scan of the block index after a start. The file only shortens that scan. It keeps its format, but ends with an open range that marks where its knowledge ends. Release 0.4.0 never writes such a range, so its files are ignored, which finds every false claim at the first start. Pruning and downloads wait for the scan, and an inventory from before its end confirms nothing.

Finding a false claim is too late where the signers have deleted the entries, so two more rules get them back:

- Pruning no longer deletes an unconfirmed entry that lacks its memo. It moves it to `archive/cores/`, which serves ledger pages and proofs.
- A keeper, signer or producer that has such a core, while no node claims the entry whole, asks the entry's two parties, which keep it forever. It [compares their entry with its core](party-with-outage-cannot-return-memos.md).

**Rejected.** Storing the skipped update is one line, but repairs nothing and still trusts the file. Exact marks per commit give a subscriber one range per commit without a memo, and as many downloads, so it still claims nothing after a segment's first filtered entry within an epoch. Making pruning wait for the download would fill the disk where the entries are lost.

**Cost.** The first start reads the chain record and the block index of each held chain block with entries since version 4, in the background. That time is not measured on a large ledger. A subscriber no longer syncs a file per segment before a commit. A subscriber that prunes before the keepers confirm now writes cores. A keeper that still runs 0.4.0 still claims falsely, so the subscribers should upgrade first.

**Left.** A memo is lost if the holders have deleted it and both parties have lost their disks since. An entry is lost where every node has pruned it under 0.4.0, since only its parties have it and nobody knows who they are.

**Tests.** `TestRestartedSubscriberClaimsNoFilteredEntry`, `TestFalseClaimsOfRelease4AreRepairedBeforePruning`, `TestEntriesThatHoldersDeletedOnFalseClaimsAreRecoveredFromTheirParties`, `TestOutdatedOrLaterFileOfFilteredRangesCausesNoFalseClaim`. The script `false-claims-of-release-4-are-repaired` upgrades data directories in which release 0.4.0 has stored the claims.
