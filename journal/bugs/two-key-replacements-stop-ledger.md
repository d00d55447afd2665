# Two key replacements in a row stopped a ledger of version 3

**Found by** an independent tester (a model), testing the governance rules of protocol version 3.

**How it showed.** Two of four signers got new consensus keys by vote while their old nodes ran. The deciding votes were sent together, or one right after the other. Both were enacted, and no quorum was left.

**Cause.** Version 3 makes the guard's checks sequential, so the second vote was judged on the new configuration. Its evidence was older: the rekeyed signer's connection and its last report, which said that it voted.

**Fix.** A signer whose address, identity key or consensus key an epoch has changed counts only once it has reported from a checkpoint within that epoch. A signer sends that report at once, so an ordinary rotation delays the next vote by about one checkpoint.

**Test.** `TestGuardCountsNoRekeyedSignerByItsReportFromTheEarlierEpoch`. The reproducer passes, also with `--sequential` and `--all-keys`.
