# The outbox as a machine

**Status:** In force. The machine has since been [split into components](../../measurements/own-transfer-cost.md#the-outboxs-components).

## Problem

The simulator had its own outbox: a map that survived every fault. No simulation could therefore notice an acknowledgment before
the fsync, and none ran admission control. The first overload simulation with the real outbox showed a collapse that the
queueing model in its unit tests had never shown (queue-delay-admission.md).

## Decision

`outbox.Machine` holds the state and returns effects: one log write, items for the router, messages and signals. The node runs it
under a mutex on the caller's goroutine, as before. The simulator calls it from its event queue, on a log that loses unsynced records.
Its client repeats open requests after a restart, and fails the run if an acknowledged transfer is unknown.

| Question | Chosen | Rejected |
|---|---|---|
| How does a request wait? | The machine returns a shared signal, and later lists it in its effects. | A response per request ID. A client that times out and repeats would add waiters to a stuck record without bound, unless requests could be canceled too. |
| Stored expiries | A synchronous interface. | A write with a completion. An ID could be extended while its expiry is being written, which adds a state to the life cycle for a rare event. The simulator thus cannot cut that write in half; the service's power-loss tests do. |
| `PrunedError` and `Head` | A sentinel in `ledger`, and an adapter. | Moving both types, which touches every reader of the store. |

`TestMutationsOfProductionCodeAreCaught` compiles two defects into the machine: no wait for the fsync, and a signal at the write's start.
The simulator catches both. The speed was not compared separately.
