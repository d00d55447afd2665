# Bug: untraced-slow-runs

**Found** in [the runs of version 2 on separate machines](../measurements/version-2-runs.md).

**Symptom.** `wide-byzantine` once had a p99 of 16.7 s with refusals. `max-size` at 400 nodes refused 0.2% and ended with transfers pending. An MTU of 1,500 gave `steady` a p99 of 3.96 s.

**Open, with no test.** No cause is known, and no fix was tried. The runs took 15 to 100 machines, and were not repeated on them after release 0.2.0.

**No longer a known issue.** Those runs measured the stacked liveness modes over TCP. [Acknowledged citations](../decisions/consensus/acknowledged-citations.md) and [datagrams](../decisions/network/uplink-trains.md) have replaced both,
so the figures describe no part of release 0.4.0. That is no proof that their causes are gone. [The later runs on separate machines](../measurements/separate-machines.md) have their own misses.
