# An overload is admitted for too long

Known from [the benchmarks](admission-window.md#limits-that-remain).

**Symptom.** At twice the capacity, 6 simulated seeds gave accepted transfers a p99 of 8.6 to 10.8 s if the senders' nodes were faster than the signers, and 11.1 s in the
worst first 10 s. With equal nodes it was 3.9 to 6.1 s. The limit for an overload is 6 s.

**Cause.** A node takes its own cores for the signers', until their blocks report a queue.

**Open.** Admission is unchanged, and no fix was tried. The reproducer is `overload-admitted-late`.

A first version of [the coordination](bug-attack-onset-with-loss.md) took the overload for an attack, and one seed rose to 13.4 s. On a fast network, an overloaded node and a
node without a role therefore do not start it.
