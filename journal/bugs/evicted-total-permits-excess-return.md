# A false total lets returns exceed their transfer

**Found by** an independent tester (a model), testing the known issues. It is reasoned from the code, and has no reproducer.

**Symptom.** Once the ledger has [evicted a transfer's returned total](../decisions/ledger/evicted-returned-totals.md), a signing client of the creditor can state a lower one, and return more than the transfer. It spends only the creditor's own money.

**Cause.** Execution cannot verify the stated total.

**Fix.** Partial. The client takes that total from a node, so a faulty node of another member could make an honest creditor return too much. The creditor's node now compares a stated total with its history, through the slot that the return names,
and refuses a false one with `AM09`. In version 5, a return that states a total executes only with [that node's attestation](../decisions/payments/attested-ids.md).

**Open.** A creditor can attest its own false total, with a modified node or its payment key. It gains nothing that a transfer would not give it, but the debtor sees returns above the amount. These designs were worked out, and none was built:

| Design | Why it fails |
|---|---|
| A sparse Merkle tree of evicted totals | An eviction needs a path, which execution lacks. |
| An append-only log of them, in the order of their positions | Absence is provable by two neighbors. But a later return must update a leaf, so each one outdates the proofs of all others in transit. The node needs a new index on disk, no released client could prove anything, and the totals that version 4 has evicted are missing. |
| Packed totals without a limit | About 8 bytes each, but one member could then grow every node's memory without a bound. |
| A filter of the positions that had a return | It fills up, and then refuses honest returns for good, which is the bug that the stated total fixed. |

**No fix is possible through version 5.** The outcome of the return follows from the state and the batch alone, and after the eviction a true and a false total meet the same state.
Each design above changes that state or the return's bytes. Honest producers cannot drop the batch instead: only the two parties index a transfer's returns, and a creditor that produces blocks includes its own.

**Cost.** On version 5, another member's node refuses a return that states a total.

**Tests.** `TestFalseTotalPaysAtNoNode`. `TestKnownIssuesOfTheAPIStillShow/evicted-total-permits-excess-return` shows what is open.
