# Monotonic reads

**Status:** In force.

**Problem.** A checkpoint counts as current for 12 s. So after a failover, a client could read a balance from before a transfer that it had seen as final. We found this by
reading the code. `TestBalanceDoesNotGoBackwardAfterAFailover` has the sequence.

| Option | Result |
|---|---|
| A barrier before each read | Not built. It costs an entry and a finality, about a second, per read. |
| The client discards an older response | Not built. A look-up names no checkpoint, and other clients would gain nothing. |
| The request states `min_ledger_size` | Kept. It costs one comparison, and a node that is behind waits up to a second before its 503. |

The Go client takes the size from the positions and checkpoints in its results. A response header would have been simpler, but event streams and `/concurrent`
send their headers before their results, and another member's node could state any size. Only trusted or proven results count.

Release 0.3.0 refuses an unknown parameter, so the client repeats such a read without it. Reads are monotonic once all of the member's nodes are upgraded.
