# The advised links were too slow for transfers of 2 KB

**Found by** comparing the hardware table with [the measured traffic](../decisions/network/memo-delivery-options.md).

**Cause.** The table advised 200 Mbit/s for a signer, which needs over 240 at 8,000/s of 2 KB.

**Fix.** The table names 800 Mbit/s for that load. On such simulated links, on `harsh` with 1% loss, no transfer took over 5.5 s, also with a third crashed.
The simulator therefore does not show `collapse-at-5000-large-transfers` either, which was seen on real nodes and stays open.

**Test.** `TestTransfersOf2KBKeepThePromisedLatencyOnTheAdvisedLinks`.
