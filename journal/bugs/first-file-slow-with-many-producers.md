# Bug: first-file-slow-with-many-producers

**Found by** an independent tester (a model), testing the fixes for latency.

With 25 producers and no loss, a first file of 10 to 12 MB from a member without a role took 11.7 to 12.5 s in four runs. It is an open case of [first-file-stalls-real-tcp](first-file-stalls-real-tcp.md), whose script `TestKnownIssuesStillShow/first-file-stalls-real-tcp` shows another. No fix was tried.

**Fixed later by [datagrams](../decisions/network/uplink-trains.md#results):** 10 MB take 4.4 s with 25 producers and 1% loss. The scenario `first-file` replaces the reproducer.
