# A search for equal payments at a lagging node let a file pay twice

**Found by** an independent tester (a model), testing fixes of the client. Another had suspected it from the code.

**Symptom.** A file with stated IDs and `--allow-equal-payments` was paid at the primary, exported with new IDs, and sent again through HAProxy. The primary was killed after that run's barrier, while the secondary still lacked the first run.
2,000 rows paid twice, with exit status 0.

**Cause.** A barrier binds only the node that passed it, and `min_ledger_size` carries it to the others. The search is a POST, and only a GET had that parameter. Execution does not compare rows with that flag.

**Fix.** Both searches, for transfers and for returns, take `min_ledger_size`, and the client sends it.

**Cost.** A node of release 0.4.0 refuses the parameter, so the client sends each search twice to it, and the bug remains at that node. A lagging node refuses a search retryably.

**Test.** `TestSearchForEqualPaymentsDoesNotGoBackwardAfterAFailover` fails without the fix. The tester's script passes.
