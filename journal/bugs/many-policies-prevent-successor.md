# A ledger with over a million policies has no successor

**Found by** an independent tester (a model), testing the operator's tools. The fix of [successor-reopens-closed-accounts](successor-reopens-closed-accounts.md) introduced it, and no release has it.

**Symptom.** After 1,000,001 accounts were closed, `genesis --closing-dir` refused the closing. One member can close that many within its quotas.

**Cause.** Genesis had a limit on `opening_policies` that the ledger does not have on policies.

**Fix.** The limit is deleted. The predecessor's account pool bounds the list.

**Cost.** By calculation, a genesis file with over about two million policies exceeds the 256 MiB that the Go client reads from a node. Such a client must be given the file.

**Test.** `TestGenesisHoldsOverAMillionOpeningPolicies` fails without the fix. The tester's script passes.
