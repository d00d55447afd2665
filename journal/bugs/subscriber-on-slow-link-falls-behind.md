# Large Byzantine blocks delay a subscriber on 20 Mbit/s (open)

**Found by** a calculation in [the design of subscribers](../decisions/network/subscribers.md).

**Symptom.** In the simulator, two of seven producers fill their blocks for 35 s with memos that cannot be detached. A subscriber's transfers then take up to 47 s on 20 Mbit/s, and 1.8 s on the advised 50 Mbit/s.

**Why it is open.** The design has the limits that were tried. None fits 20 Mbit/s, and each slows the clients of release 0.3.0.

**Test.** `TestLargeByzantineBlocksStillDelayASubscriberBelowTheAdvisedLink` expects the failure on 20 Mbit/s, and requires the 12 s on 50.
