# Withheld blocks keep the latency above 4 s in some seeds

**Found by** a model, auditing the tests of release 0.4.0, where seed 14 of 24 had a p99 of 7.6 s from 20 s after the attack's start on.

**How it shows.** Ten simulated signers run `unreported-large` on `harsh`, without loss. Seed 14 now keeps the test's limit of 4 s on each version and transport. Seed 15 has 4.07 s on protocol version 5. The 12 s hold.

**Cause.** Not traced. No fix was tried.

**Tests.** `TestBlocksThatOneRegionLacksKeepThePromisedLatency` includes seed 14. `TestBlocksThatOneRegionLacksStillSettleSlowlyInSomeSeeds` is expected to fail.
