# Bug: reversed-timeout-shows-wrong-memo (open)

**Found by** `lindqvist-lab check-promises --scenario mixed-faults --accounts 10000` at 45e6bf5, in its only run there.

**Symptom.** One node described three timeouts as `pending` or `tentative` with a memo that was not their transfer's: 5 of 3,887,611 checks of memos. Every other promise held.

**Likely cause, from the code.** A timeout names its reservation by position. On a branch that is then abandoned, that position is tentative, and the ledger gives it to another entry.
`openOriginalMemo` reads the member's own entry at that position, and does not compare its ID with the link's.

**No fix was built, and it has no test of its own.** `openOriginalMemo` should return no memo if the entry is not the one that the link names.
