# A removed secondary node acknowledged transfers

Found by an independent tester (a model), testing upgrades. The reproducer is `removed-secondary-acknowledges-transfers`.

**Symptom.** For 2.5 s after its removal it stayed `ready` and gave 202, and those transfers stayed `pending` for good.

**Cause.** The outbox checked only the member's authority.

**Fix.** The outbox refuses new attempts with 503 as soon as the tentative chain no longer lists the node's identity key, which also covers a replacement. Look-ups and repeats of its pending attempts get the same 503, which names the other nodes. A removed node is not `ready`.

**Cost.** An attempt that was acknowledged before the removal and is in no block by then needs a repeat at another node, as after any failover.

**Tests.** `TestRemovedSecondaryAcknowledgesNothingAndSendsClientsElsewhere`, `TestRemovedSecondaryIsNotReady`.
