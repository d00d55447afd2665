# An overload was admitted for too long

Known from [the benchmarks](../decisions/submission/admission-window.md#limits-that-remain). The reproducer was `overload-admitted-late`.

**Symptom.** At twice the capacity, accepted transfers waited up to 17 s in the simulator if the senders' nodes were faster than the signers. The limit for an overload is a p99 of 6 s.

**Cause.** A node with two cores assumed twice the capacity, until the signers' blocks reported a queue. Its cores say nothing about theirs.

**Options.** Six seeds of `TestOverloadIsRefusedAtItsSource` with fast senders, in seconds. The last column is the admission model's step from 8,000/s to 90,000/s for 20 s, on a network that carries it.

| The second core counts | First refusal | p99 | Slowest | Refused of the step |
|---|---|---|---|---|
| As before | 2.2 to 2.5 | 7.9 to 13.3 | 17.1 | None |
| Below a queue delay of 60 ms, not 110 ms | 2.0 to 2.4 | 7.2 to 11.0 | 13.5 | None |
| While the latency is within 1.3 s of its base, not 2.5 s | 1.9 to 2.3 | 7.4 to 11.5 | 13.3 | None |
| Within 1 s | 1.7 to 2.0 | 5.0 to 8.4 | 9.5 | 12% |
| Within 0.65 s | 1.1 to 1.6 | 4.3 to 7.9 | 8.1 | 18% |
| **Never** | 0.7 to 1.0 | 3.5 to 5.3 | 6.9 | 35% |

**Fix.** No variant both kept the 12 s and admitted that step, since the two look alike for their first second. The assumed capacity no longer depends on the node's cores.

**Cost.** A sudden step above about 55,000 transfers/s, seven times the required rate, is refused in part also on machines that could carry it. The limit then rises with the measured rate. The scenarios `burst-60k` and
`throughput` were not run again.

**Tests.** `TestOverloadIsRefusedAtItsSource` now has the same limits for fast senders as for slow ones. `TestSustainableLoadIsNeverRefused` lost its step to 90,000/s, which is that cost. It has one to 50,000/s.
`TestSaturatedThirdCausesNoRefusalElsewhere` stepped to 64,000/s, which is now refused in part without any slow node. It keeps its total load, twice what the slow third
executes, and has twice the base load, which restores the capacity that its nodes assumed.

A first version of [the coordination](attack-onset-with-loss.md) took the overload for an attack, and one seed rose to 13.4 s. On a fast network, an overloaded node and a
node without a role therefore do not start it.
