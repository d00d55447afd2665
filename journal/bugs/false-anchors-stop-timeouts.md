# One producer's false anchors stop all timeouts

**Found by** an independent tester (a model), testing the core.

**Symptom.** A faulty producer that was no signer named a block of 14 s ago as its anchor. Finality was healthy, but a transfer with a timeout of 20 s was still `reserved` after 80 s. A creditor could accept it for as long as the producer went on.

**Cause.** The reservation clock takes a chain block's old anchor as evidence of a stall, and discounts the 12 s before it. A node accepts an anchor without a certificate, and bounds its slot only from above. So one such chain block in 12 s stopped the clock.

**Fix, in version 5.** While a reservation is open, the state keeps the highest anchor slot of the chain, and a stall is measured from that. It is written only when it rises, so the golden vectors, whose anchors are constant, are unchanged.
A false anchor still cannot pass the highest notarized slot. Version 4's execution is frozen, so its members must suspend such a producer.

**Rejected, by reasoning.**

- Requiring a certificate for an anchor below that of a parent. That would also work on version 4, but a side block can first introduce the false anchor, and nodes of 0.4.0 would cite blocks that newer ones cannot accept.
- Making such a block invalid. An honest anchor can fall after a view change, and an invalid own block is fatal.

**Cost.** One record changes per chain block while a reservation is open.

**Tests.** `TestOldAnchorsOfOneProducerDelayNoTimeoutInVersion5` fails without the fix. The model of `TestAcceptanceAndReturnsMatchModel` has the rule, and four more seeds with rare recent anchors, so that version 5 still meets stalls.
The script `false-anchors-stop-timeouts.py` has a faulty producer as a real process.
