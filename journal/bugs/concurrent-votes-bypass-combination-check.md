# concurrent-votes-bypass-combination-check

An independent tester (a model) found it, testing the first fix of [two-proposals-stop-ledger](two-proposals-stop-ledger.md). That entry has its cause and its fix. `TestDecidingVoteMustCiteTheLastChangeOfNodes` shows it.
