# Archive files of an abandoned ledger were served as final

Found by an independent tester (a model), testing storage and the archive. The reproducer is `archive-copy-serves-abandoned-entries`.

**Symptom.** Files that were copied back after a loss of every disk replaced the final entries in ledger pages.

**Cause.** A chunk was verified only when it was written. `archive/tree` was trusted likewise, and took precedence over the state.

**Fix.** In each run, a chunk's closing frontier is compared with the ledger before its first use, before pruning relies on it, when the ledger reaches it, and by the daily scan. The evidence is the state, the tree, or the verified chunk that follows. A differing chunk is renamed to `.damaged`. No claim reaches beyond the ledger. The tree is rebuilt from the head's frontier down, and a stored node counts only below an ancestor that matches.

**A race in the first fix.** The test failed once on a loaded machine, and in none of 100 further runs. A page was read from an unverified chunk, the background verification discarded that chunk, and the check after the read found nothing unverified.
A delay after the read showed it. The page is now read again if its chunk's state changed meanwhile. `TestPageOfAChunkThatIsDiscardedAfterItsReadIsNotServed` forces that order.

**Rejected.** Verifying every chunk at the start would read millions of indexes.

**Cost.** One frontier per chunk and run.

**Left.** A pruned chunk that a hole follows within its segment cannot be verified locally. A page then comes from a peer with a proof, and from that chunk only if no peer has it, since it may be the last copy.

**Tests.** `TestArchiveOfAnAbandonedLedgerIsReplaced`, with the copy before the ledger continues, before pruning and after it.
