# False preferences delay a network that is partly on 0.2.0

**Found by** an independent tester (a model), testing the coordination under packet loss. It is a regression of that fix.

**How it showed.** Of 25 nodes with 300 ms between regions, 8 ran 0.2.0, 9 were upgraded and 8 ran `false-reports-large`. In three runs the median was 4.6 to 5.4 s and the slowest transfer 9.3 to 19.4 s, against 1.6 to 2.2 s and at most 7.0 s before.

**Cause.** The liars' preferences complete the majority from which `FindSupported` applies, and only the anchor then has a majority's support. Upgraded signers wait 5 s at every anchor.

**Fix.** On version 2, a signer does not wait for the preferences if so many voters state none that the honest ones may be no majority. With 25 signers, that is five.
It still follows a majority that names a block.

| Option | Verdict |
|---|---|
| Require a quorum's preferences | The 9 upgraded and the 8 lying signers are a quorum. |
| Coordinate only on version 3 | Upgraded networks of version 2 would have the attack of 40 s again. |
| Ignore the preferences for a while after a timeout | Every period would still cost 5 s, and a hard attack would end the coordination where it is needed. |

The simulator emulates 0.2.0 by nodes that neither send nor receive preferences. After a pause of 3 s, the tester's mix went from a median of 4.4 to 5.1 s and a maximum of 12.5 s to 2.3 s and 6.8 s.
With four such nodes, the wait stays, and the maximum is 8.7 s. The tester's script on real nodes, shortened to 50 s, had a median of 1.6 s and a maximum of 5.7 s in one run.

**Cost.** On version 2, Byzantine signers that vote can pose as 0.2.0, and so end that wait. Version 3 has no such rule.

**Tests.** `TestFalsePreferencesDoNotDelayANetworkWithUncoordinatedSigners`, `TestSignersAwaitNoPreferencesIfAMajorityMayNeedByzantineOnes`.
