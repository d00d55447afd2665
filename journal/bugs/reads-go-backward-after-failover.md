# The Go client read from before what it had seen

**Found by** an independent tester (a model), testing the clients.

**How it showed.** After a failover to a cut-off secondary, the client read a balance without a payment that `SubmitMessage` had reported, a transfer without its return, and a shorter ledger.

**Cause.** The client derived the seen size from the response types that it knew, and sent `min_ledger_size` for a list of paths. Both lists were incomplete, and a returned amount has no position at all.

**Fix.** A node states its ledger size in the header `Lindqvist-Ledger-Size` of every response under `/v1`, read when the header is sent and so after the handler's reads. The client records it from trusted nodes, and records every verified receipt. It sends the parameter on every read except those that describe the node itself. Streams and nodes of release 0.4.0 are still covered by the positions in their bodies.

**Cost.** One header per response. `GetNetwork` is now refused by an own node that is behind what the client has seen.

**Test.** `TestBalanceDoesNotGoBackwardAfterAFailover` and `TestEveryReadOfTheLedgerStatesTheSeenSize`. `TestFailoverNodeCannotRaiseTheSeenSize` guards the new header. The reproducer passes.
