# Bug: removals-around-new-signer-stop-ledger

An independent tester (a model) found it, testing a fix of [two-proposals-stop-ledger](two-proposals-stop-ledger.md). It is an open case of that known issue,
on protocol versions 1 and 2, and that entry has its cause. The expected-failure test `TestKnownIssuesStillShow/two-proposals-stop-ledger` shows another of its cases.
