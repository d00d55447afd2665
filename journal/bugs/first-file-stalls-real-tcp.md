# On real TCP, the first large request takes 13 s

Found by an independent tester (a model), testing with a record of the clients' requests. The reproducer is `first-file-stalls-real-tcp --loss-percent 0`.

**Symptom.** With 10 nodes and 300 ms between regions, the first bulk request of 10 MB took 13 s, and the other members' transfers up to 11.5 s.

**Cause.** A connection that has carried little has a window of about 35 KB, so a message of 0.8 MB takes five round trips, and its block as many again. The router assumed
1 MiB per round trip. It took the delays for omissions and bypasses, and resent 25 MB in waves, each over connections that were as cold.

**Fix.** The transport publishes each block connection's window, on paths of 50 ms or more. `submission/slow_start.go` limits a new message to what the median window carries
in 0.7 s, so that the windows of both hops grow together. Send deadlines, overdue blocks and bypasses allow for the slow start. `TestFileStartsWithMessagesThatFitTheSendWindows`,
`TestSendDeadlineAllowsForTheSlowStart` and `TestBatchInALargeBlockIsNotBypassedDuringTheSlowStart` show it.

| Router | The request, s | The others, s | Resent, MB |
|---|---|---|---|
| Before | 12.9 | 10.3 | 26 |
| Deadlines only | 12.9, 13.0 | 8.4, 12.1 | 24, 31 |
| And bypasses | 10.4, 12.0 | 7.6, 9.1 | 5, 6 |
| The limit only | 8.3, 9.1; 11.3 for 20 MB | 6.8, 6.8; 8.0 | 5, 9; 14 |
| All three | 8.3, 8.6, 8.6, 9.4; 9.3 for 20 MB | 5.7 to 7.1 | 0 to 1 |

**Cost.** A file on cold connections has more batches, and its member's later transfers wait for the part that the router still holds. The simulator and the lab's emulation have no
slow start and publish no window, so they are unchanged, and faster than real TCP for a first file.

**What is left.** With 1% loss from the start of the request, it took 10.5, 10.6, 11.4, 12.6 and 13.9 s, and the others at most 8.9 s. Losses slow the growth of the windows. The script now
shows this case by default.

**Fixed later by [datagrams](../decisions/network/uplink-trains.md#results):** 10 MB take 4.4 s with 25 producers and 1% loss. The scenario `first-file` replaces the reproducer.
