# A removed secondary node acknowledged transfers

Found by an independent tester (a model), testing upgrades. The reproducer is `removed-secondary-acknowledges-transfers`.

**Symptom.** For 2.5 s after its removal it stayed `ready` and gave 202, and those transfers stayed `pending` for good.

**Cause.** The outbox checked only the member's authority.

**Fix.** The outbox refuses new attempts with 503 as soon as the tentative chain no longer lists the node's identity key, which also covers a replacement. Look-ups and repeats of its pending attempts get the same 503, which names the other nodes. A removed node is not `ready`.

**Cost.** An attempt that was acknowledged before the removal and is in no block by then needs a repeat at another node, as after any failover.

**Tests.** `TestRemovedSecondaryAcknowledgesNothingAndSendsClientsElsewhere`, `TestRemovedSecondaryIsNotReady`.

## The attempts that were pending at the removal

**Fix.** Once such an attempt has expired, the removed node signs it into a batch and forwards that to its member's other nodes, at growing intervals, for as long as it runs. They treat it like a batch that another member forwards: they write its marker unless the ID was paid, and then report `expired` with an event. That needs no protocol rule.

**Rejected.** Letting the other nodes pay the attempts. A removed machine may be compromised and holds the payment key, so it would pay through the peer port without a token. Rows would also lose their order. Reporting `expired` at the removed node is false if the transfer was repeated elsewhere.

**Cost.** The status comes only after the attempt's expiry, and the removed node must run until then.

**A replaced node** needed [another fix](replaced-secondary-strands-transfers.md).

**Tests.** `TestTransferAtARemovedSecondaryExpiresAtThePrimary`. The reproducer passes.

**After a change of the payment key.** A node takes only 256 attempts of a retired key at once, and only for about `max_lifetime_ms`. An independent tester (a model), testing protocol version 3, saw batches of 2,000 exceed that while their intervals grew. The handoff now sends 128 attempts per second, and that reproducer ends 3,000 in 29 s. A node that first runs again after that period hands off nothing.

**Other members' batches.** The same tester found that a client-signed batch of another member was not handed off (`removed-secondary-strands-relayed-batch`). The recipient now passes each such handoff to the debtor's nodes, and the test covers it.
