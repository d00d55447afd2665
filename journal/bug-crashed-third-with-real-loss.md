# On real TCP, packet loss delays transfers far beyond 12 s

Found by an independent tester (a model), testing with a record of the clients' requests. The reproducers are `crashed-third-with-real-loss` and `first-file-stalls-real-tcp`.
The figures are the tester's, with 10 nodes, 300 ms between regions, an MTU of 1,500 and BBR.

**Symptom.** At 420 transfers/s of 2 KB with three nodes crashed, the slowest transfer took 9.5 to over 60 s with 1% loss, and 26 to 47 s with 2%. Without a crash, 2% gave 24 to 42 s.
Without any loss, the first bulk request of 10 MB took 13 s.

**Cause.** The lab's emulation adds round trips, but has no slow start and never lowers a connection's rate. Real connections fell to 2 to 5 Mbit/s and queued megabytes in their sockets.
Blocks then took 4 to 9 s to reach a signer, while Δ is capped at about 1 s. The first nominator came after over 20 s. The router assumes 1 MiB per round trip, also on a cold connection.

**Open.** No fix was tried. [Coordination](bug-attack-onset-with-loss.md) does not apply to 10 nodes, and was not measured on this network. The tester proposes to bound a
connection's unsent bytes and fetch past a slow one, to let Δ follow the measured peak, and to start the nominators after about 5 s.
