# A lying third exceeds 12 s at the full load of large transfers (open)

**Found by** an independent tester (a model), testing the conditions of the 12 s. It was seen only in the simulator, and not tried on real nodes.

**Symptom.** 22 signers that all produce, on `harsh` with 1% loss and 1 Gbit/s, at 7,900 transfers/s with memos of 1,800 bytes. Seven of them lie.

| Attack | Slowest transfer, seeds 1 to 3 | Refusals |
|---|---|---|
| `submitters` | 10.7, 15.0 and 10.1 s | 0, 101 and 0 |
| `boundary-listed` | 8.6, 12.1 and 10.1 s | 0, 2,261 and 2,109 |

On protocol version 4, seeds 2 and 3 took up to 16.4 s, and up to 15.1 s before the [timeouts for slow blocks](blocked-udp-with-loss.md).
With memos of 200 bytes, seed 2 took up to 8.1 s without a refusal. A crashed third took up to 7.3 s.

**Why no test showed it.** The tests of attacks use a `Scenario`, which simulates 100 padded transfers per second, and most of them bound only the p99.

**Cause.** The refusals beside `boundary-listed` are those of admission ("the nodes are saturated"), and not of a quota. The delay was not traced.

**What failed.** A [growth window](half-of-producers-down-collapses.md) of 12 s instead of 5 s beyond one rotation left 13.8 s and 2,100 refusals.

**Test.** `TestLiarsBesideAFullLoadOfLargeMemosStillMissThePromise`.
