# A false total lets returns exceed their transfer

**Found by** an independent tester (a model), testing the known issues. It is reasoned from the code, and has no reproducer.

**Symptom.** Once the ledger has [evicted a transfer's returned total](../decisions/ledger/evicted-returned-totals.md), a signing client of the creditor can state a lower one, and return more than the transfer. It spends only the creditor's own money.

**Cause.** Execution cannot verify the stated total.

**Open.** Execution decides the outcome, and version 4 is released. No code was tried.

## Rule for version 5

Each member has the root of a sparse Merkle tree from a transfer's position to its evicted total. An eviction needs the path, which execution lacks, so evicted totals would instead have to be appended to a log per member, with proofs of the latest
entry or of absence by position. That needs a design of its own, and a way to include the totals that version 4 has already evicted. No precise rule is proposed.

**Test.** `TestKnownIssuesOfTheAPIStillShow/evicted-total-permits-excess-return` shows what is open.
