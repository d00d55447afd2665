# A faulty producer in the sender's region gets every resend

Found by an independent tester (a model), testing the core.

**Symptom.** With five producers and 300 ms between regions, one censoring producer kept a bulk request of 300 rows of 2 KB pending for 330 s.
The sender was a member without a role in that producer's region. Release 0.2.0 took under 9 s.

**Cause.** `findRoute` spends at most `maxAvoidanceDelay` (600 ms) on passing over a suspect producer. With the slow start, a large message needs longer than that to reach another region,
and above 256 KiB it gets no second copy. So every resend goes to the near producer again. In the router's harness, 16 faulty near producers also get both copies of a smaller message.

**Attempts.**

1. The additional transit time does not count against `maxAvoidanceDelay`.
2. From a batch's third failure on, every second resend skips the nearer half of the producers.

| Rules | Slowest request of the reproducer | Highest p99 per 10 s beside a crashed third with 1% loss | Simulator's tests |
|---|---|---|---|
| None | Pending after 30 s | 6.5, 6.6 s | |
| 1 | 5.8 s | 12.5 s | Pass |
| 1 and 2 | 5.8, 6.3 s | 11.5, 12.1, 12.3 s | Pass |
| 2 | 6.1, 6.7 s | 7.1, 8.9 s | Fail |
| 2, only above 256 KiB | 5.6 s; 8.9 s with 1% loss | 6.8, 7.0 s | Pass |

Rule 1 breaks the 12 s beside a crashed third, which the simulator's tests do not detect. Alone, it also needs 37.4 s to pass 16 near censors among 50 producers in the router's harness.
Rule 2 is the better start, but fails `TestAttacksUnderPacketLossKeepThePromisedLatencyAtEverySize` for `false-region-voting` on 20 nodes with seed 1. That failure was not traced.

Another tester showed a second regression of rule 1, `far-route-delays-bulk-with-loss`: with 3 of 11 nodes killed and 2% loss, 8 of 13 runs exceeded 12 s. That tester did not break rule 2.

**Fix.** Rule 2, only for messages that are too large for a second copy. That regression's script then took 6.8 to 9.6 s in six runs. No independent tester has run this narrower form.

**Tests.** `TestResendPassesOverNearFaultyProducers` fails without the fix. The reproducer is `lossy-near-producer-delays-bulk.py --fault censor`.

**Not tried.** Excluding the producers that failed a message from its resends.

**A cut-off near producer** soon becomes late and gets no resend. The first request after the cut still took 9.0 to 13.9 s in 24 runs on a loaded machine.

**Small messages too.** Messages of at most 256 KiB were exempt, because each of their resends goes to two producers. That was a wrong guess: both copies
go to the near region. `TestResendPassesOverNearFaultyProducers` passed on its one producer schedule, and failed when a new protocol version changed the
genesis hash. On 100 schedules, 287 of its 1,200 cases missed 12 s with the exemption, and 1 without it (16 producers that keep their blocks private, 400 KB).
Urgent resends, which go to four producers, stay exempt. With `false-region-voting` on 20 nodes and 1% loss, 3 of 16 seeds missed 12 s when those also skipped the near half, and 1 of 16 when
they did not. That is too few seeds to be sure, and the remaining miss is not explained.
