# Upgraded signers excluded every chain of the producers of release 0.4.0

**Found by** an independent tester (a model), testing the core. It was a regression of the fix of [hidden-blocks-stall-finality](hidden-blocks-stall-finality.md).

**Symptom.** The signers ran this build, and all producers release 0.4.0. Some producers were cut off with 20 MB of transfers. At the heal, finality stopped for good.

**Cause.** A producer of 0.4.0 merges the whole branch in one block. That block exceeds the limit on old blocks from every anchor, and those producers extend no other chain.

**Fix.** The limit is lifted for the current anchor once more producers than can be faulty have made recent blocks beyond it, or once those chains are 4 s longer than every other. Producers of this build make no such blocks, so liars can cause neither beside them.
Asking which release the producers run was rejected: a liar can claim either, and the rule would have to follow their connections.

A variant, `old-block-limit-outlasts-quorum`, still took 14.5 s: two signers crashed after the anchor was set, so the quorum then needed signers of 0.4.0. That test is now repeated for each excluded block, and the script takes 4.1 and 5.0 s.

**Cost.** While honest producers of 0.4.0 remain, hidden blocks can delay finality as in that release.

**Tests.** `TestChainBeyondTheOldBlockLimitIsSelectedIfHonestProducersDependOnIt` and `TestOldBlockLimitFollowsTheSignersThatFailAfterTheAnchor`. In the tester's script on real processes, no transfer waited over 0.6 s.
