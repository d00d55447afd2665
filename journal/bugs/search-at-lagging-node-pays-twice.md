# A search for equal payments at a lagging node let a file pay twice

**Found by** an independent tester (a model), testing fixes of the client. Another had suspected it from the code.

**Symptom.** A file with stated IDs and `--allow-equal-payments` was paid at the primary, exported with new IDs, and sent again through HAProxy. The primary was killed after that run's barrier, while the secondary still lacked the first run.
2,000 rows paid twice, with exit status 0.

**Cause.** A barrier binds only the node that passed it, and `min_ledger_size` carries it to the others. The search is a POST, and only a GET had that parameter. Execution does not compare rows with that flag.

**Fix.** Both searches, for transfers and for returns, take that size in the header `Lindqvist-Min-Ledger-Size`, and the client sends it.

**The first form was a regression.** It used the query parameter, which a node of 0.4.0 refuses before it has read the body. Another independent tester (a model) showed that nginx turns that into a 502,
and HAProxy on a slow link into a 408, so large files failed in 8 of 16 runs and in 2 of 2. `TestSearchHasNoQuery` fails with that form.

**Cost.** A node of release 0.4.0 ignores the header, so the bug remains at that node. A lagging node refuses a search retryably.

**Test.** `TestSearchForEqualPaymentsDoesNotGoBackwardAfterAFailover` fails without the fix. The tester's script passes.
