# A creditor that is down keeps a file from paying the others

Found by an independent tester (a model), testing the fixes of payments. It is a regression of [the wait for a creditor's report](unverifiable-id-pays-twice.md), and open. The reproducer is `down-creditor-blocks-file`.

**Symptom.** At a node with `accept_unverifiable_ids`, a funded file paid no row while the creditor of its first row was down.

**Cause.** That row gets a retryable 503. It carries the file's label, so the others leave only once it is on the ledger. Any other such row stops the later requests, which must not overtake it.

**Considered, not built.**

- Skip the query if the request states that its ID is newer than the gap. Every file at such a node must state that, so a file that was paid in the gap would pay again whenever that statement is false.
- Give the label to the next row. Runs with different files would no longer exclude each other, as for [a declined retry](declined-retry-blocks-file.md).

The wait stays, since a rerun ends it once the creditor returns, and the bug that it fixed paid twice.

**Test.** The expected-failure test `TestKnownIssuesStillShow/down-creditor-blocks-file` shows it.
