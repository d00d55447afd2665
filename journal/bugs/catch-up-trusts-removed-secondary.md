# Bug: catch-up-trusts-removed-secondary

**Found by** an independent tester (a model), testing the operator's tools. Release 0.2.0 lacks the same check, but its removed nodes connect to nobody.

**Symptom.** After all steps for a compromised machine, the remaining node restored a backup, or replayed the ledger after a corrupt file. The removed
machine gave it a new token meanwhile, which then paid 900,000 USD.

**Cause.** The sender was judged by the node's own epoch, which was from before the removal, and the import was permanent.

**Fix.** Without a current checkpoint, a node takes only revocations and declines, and sends only declined approvals. It keeps the other node's tokens
and approvals in memory, and imports them once it is current, if that epoch still trusts the sender. So a new node knows the tokens when it becomes ready. This also
covers a node that was down or cut off during the removal, a replaced node, and one that a replaced administration key registered.

**Rejected.** Trust from the first current checkpoint after a start misses a node that is cut off. The proof of the memo key uses the newest key of the
node's own epoch, which the removed machine has.

**Cost.** A node that learns of a token or an approval while it is behind [gives 503](syncing-node-denies-valid-token.md) for it until it is current. A removed machine can
still revoke tokens at a node that is behind, and learn their hashes and the declined payments.

**Test.** `TestNodeThatIsBehindTakesTokensOnlyFromANodeThatTheCurrentEpochTrusts` failed without the fix. The reproducer prints OK, also with `--corrupt-state`.
