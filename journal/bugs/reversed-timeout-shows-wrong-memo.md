# Bug: reversed-timeout-shows-wrong-memo

**Found by** `lindqvist-lab check-promises --scenario mixed-faults --accounts 10000` at 45e6bf5, in its only run there.

**Symptom.** One node described three timeouts as `pending` or `tentative` with a memo that was not their transfer's: 5 of 3,887,611 checks of memos. Every other promise held.

**Cause.** A timeout names its reservation by position. On a branch that is then abandoned, that position is tentative, and the ledger gives it to another entry.
`openOriginalMemo` reads the member's own entry at that position, and does not compare its ID with the link's.

**Fix.** `openOriginalMemo` returns no memo unless the entry has the link's hash. The ID alone is not enough, because a reversal can give
the ID to other content. `TestTentativeDecisionOmitsTheMemoOfAnotherEntryAtItsPosition` showed the other transfer's memo before.

**The whole kind.** We read every use of a link's position. One more trusted a tentative one: `mayHaveMemo`, which could report that a
reversed decision has no memo. It compares the hash too. The others take their position from a final entry or from the final state.
