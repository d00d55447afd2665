# A lying third on long paths took 13.3 s at 400 nodes (does not show with the default roles)

**Found by** [a measurement of release 0.4.0](../measurements/release-0.4.0-separate-machines.md), with 100 signers, 50 producers and machines that lacked CPU time.

**Result.** With 50 signers that all produce, the same mixed attack on `harsh` with 1% loss had no simulated transfer above 8 s in two seeds.
No cluster was available to repeat the measurement. Its layout remains [lying-signers-hold-most-producers](lying-signers-hold-most-producers.md), and its starved machines `slow-under-faults-at-scale`.

**Test.** `TestMixedLiarsAmongFiftySignersKeepEveryTransferWithinThePromise`.
