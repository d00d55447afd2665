# A node could panic while it stopped or restarted its components

Found by a model that repeated the full tier of `internal/server/node` on loaded cores. It showed in one of the first four runs.

**Symptom.** `panic: pebble: closed` in a signer that was stopping. A node closes its stores in the same way when it restarts in its process, for example to install a snapshot. No stored data was affected.

**Cause.** A timer of the replica checked that the node was running, and then read a block to serve a repair shard. Nothing waited for that callback before the block store was closed.

**Fix.** The node refuses further callbacks and waits for the running ones before it closes anything. The other timers and detached goroutines of the node read no store, or have such a guard.

**Cost.** A stop waits for the coding of the shards that have begun.

**Test.** `TestNoTimerCallbackOfTheReplicaUsesAClosedStore`.
