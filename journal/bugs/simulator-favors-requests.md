# The simulator gave requests a lane that the transport does not

**Found by** a reviewer (a model), comparing the simulator with the transport.

**How it showed.** By reading. Since [the work on packet loss](../decisions/consensus/packet-loss.md), simulated requests always took the control lane. Between regions, the transport keeps that lane
only among signers, and otherwise queues a request behind the blocks. The simulator had also always given votes that lane, and had never charged for a dial.

**Fix.** The simulator asks the transport which lanes are warm. A control message falls back to the block lane as in `enqueueFrame`, and any other cold lane first waits three round trips.

**Effect.** Networks in which every member signs change only on the history lane. The slowest transfer in six seeds, with 10 signers and 20 plain members on `harsh`:

| Fault | Mean before | After | Worst before | After |
|---|---|---|---|---|
| Crash | 3.2 | 3.2 | 3.7 | 3.7 |
| `mixed`, 1% loss | 8.5 | 8.4 | 11.2 | 10.7 |
| `large`, 1% loss | 9.5 | 10.5 | 11.6 | 12.5 |

One test of the full tier then failed: `TestOverloadIsRefusedAtItsSource` had a p99 of 6.1 s, against 4.3 s before and a limit of 6 s. It passes unchanged with [the fix of admission](overload-admitted-late.md).

**Version 3.** The traces of the attacks and the latencies under packet loss now run on versions 2 and 3. The scenario `random-version-3` draws that version, from genesis or by a vote.
It is a scenario of its own, and the new attacks have a list of their own, so that every seed of `random` and `mixed-all` keeps its scenario.

**The strength of the attacks,** against release 0.2.0:

- `full-blocks` fills the same limits on versions 1 and 2, and also the room for a batch on version 3.
- The attacks with large blocks left that room unused, so above 25 blocks/s they were weaker on version 3. They now fill it.
- An empty inventory lists and asks what it did, and also prefers the anchor. Six runs with 25 nodes under loss had a mean of 9.9 s with that preference and 10.4 s without, which is within the noise.

**Test.** `TestMessagesUseTheConnectionsOfTheTransport`.
