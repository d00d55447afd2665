# An overload by large transfers within the required rate was refused too late (partly fixed)

**Found by** an independent tester (a model), testing the fix of [liars-delay-large-transfers](liars-delay-large-transfers.md), which made it worse.

**Symptom.** Machines that cannot carry 8,000 transfers/s of 2 KB accepted them, and some took over 12 s.

**Cause.** Only a rate above 10,000/s or full links confirmed an overload. Until then each member keeps 1.5 times its usual load, which follows a step sooner since that fix, and so limited nothing.

**Fix.** If honest blocks hold large transfers, new checkpoints that are over 5.5 s old for a second confirm the overload too. After an attack's delay or a stall, the next checkpoint is recent.

**Result.** The p99 in the model of admission, at 8,000/s:

| Capacity per second | Before both fixes | After the first | Now |
|---|---|---|---|
| 4,500 | 15.0 s | 20.2 s | 12.1 s |
| 5,500 | 11.9 s | 14.6 s | 9.9 s |
| 6,500 | 9.1 s | 9.1 s | 8.1 s |

Twelve simulated attacks at the full load of large transfers still have no refusal. The tester's script gave no comparison on the shared machine, because its two cores were not equally loaded in the two runs.

**Cost.** An attack that kept every new checkpoint over 5.5 s old would cause refusals of large transfers. At about half of the needed capacity, the first transfers of an overload still reach 12 s.

**What is left.** The same tester had two further leads, which were compared with the router from before both fixes.

- **Far too slow execution still collapses, and somewhat worse than before.** Seven simulated signers on `wan` get 7,900 large transfers/s, and execute a byte in 60 or 90 ns. In two seeds each, the slowest transfer took
  32, 34, 43 and 42 s before, and takes 35, 42, 44 and 52 s, with fewer refusals. Returning to the slow average of the usual load at a checkpoint age of 7 s gave 27, 34, 52 and 44 s, which is no clear gain, and was dropped. `TestFarTooSlowExecutionOfLargeMemosStillMissesThePromise` shows it.
- **Beside a crashed third, an overload of up to about 20,000/s stays unconfirmed,** because the trimmed load omits a third of all producers from those that run. That is unchanged: two simulated seeds took 25 and 19 s before, and take 21 and 19 s.
  Five overloads of small transfers at 12,000 to 16,000/s have equal results in the model.

**Tests.** `TestOverloadByLargeTransfersWithinTheRequiredRateKeepsThePromisedLatency` and `TestDelayedFinalityOfLargeTransfersCausesNoRefusal`.
