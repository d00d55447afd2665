# With twice as many signers as producers, packet loss demoted honest producers

**Found by** an independent tester (a model), testing the latency fixes. It was a regression of the fix of [lying-signers-hold-most-producers](lying-signers-hold-most-producers.md).

**How it showed.** No node lied. With 13 signers, 6 producers and 5% loss on TCP, real nodes took 20.8 s with 85 refusals, and 13.0 s. Release 0.4.0 took 5.9 and 7.6 s.

**Causes.** Where most producers can be faulty, a count of late blocks is compared with that of the best third of the producers. Chance alone exceeds that.

1. Crashed signers did not use up the bound, although they leave fewer that can lie.
2. On TCP with loss, a third of the honest blocks counted as late. [That has its own entry](blocked-udp-with-loss.md#timeouts-for-slow-blocks).

**Fix.** Signers that are down move the threshold toward the worst third, and slow blocks get longer timeouts. One late block demotes only a signer that finalizations lack.

The p99 of the worst 10 s, simulated with 22 signers and 11 producers on `harsh`:

| Case | Release 0.4.0 | Before | After |
|---|---|---|---|
| 5% loss on TCP | 6.5 | 12.9 to 20.2, with refusals in 3 of 10 seeds | 6.5 to 8.3 in 12 seeds |
| A crashed third, jitter and 1% loss | 5.2 | 5.5 to 13.7 in 10 seeds | 4.8 to 5.8 in 7 seeds |

**What failed.**

- [A threshold that always follows the worst third](honest-producers-get-demoted.patch) made attacks from the producers 6% slower, and two of an existing test took 12.2 and 14.0 s.
- Letting every signer that finalizations lack use up the bound: distant honest signers are among those, and `hidden-branch` took 12.2 s on average instead of 10.0.
- Longer timeouts only while the stride is 4. It dips to 3 while the loss continues, and 1 of 12 seeds then exceeded 12 s. They now last 10 s longer.

**Tests.** `TestHonestProducersOfHalfAsManyAsSignersKeepThePromisedLatency` has the seeds that showed the bug.
