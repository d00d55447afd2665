# A revoked payment key made an unsent ID final

Found by an independent tester (a model), testing known issues. The reproducer is `revoked-key-consumes-ids`.

**Symptom.** The debtor's node wrote a marker for a forwarded batch of the revoked key, and the marker's ID, which a future payment was to use, read `final`.

**Cause.** Markers share the key space of payments, and a marker passed for a payment.

**Fix.** [`Store.ResolveID`](../decisions/payments/id-resolution.md) reports that ID as absent, and a payment with it gets 422 with the cause. This is partial: the ID stays unusable for one duplicate window, until markers have their own key space.

**Rejected or failed.** Adopting no batch of a revoked key would leave honest relayed transfers without a terminal status, which `TestForwardedBatchOfARevokedKeyGetsItsMarkerAfterTheRotation` requires.

**Cost.** None.

**Tests.** `TestMarkerNeverPassesForAPayment`.

## Protocol version 3

The reproducer of the remainder is `revoked-key-blocks-id`.

**Fix.** The ledger records one bit per entry for the markers of the duplicate window, like those for a lack of funds. An operation may follow a marker under its own key, and a marker never replaces another operation. The hidden marker still cancels its attempts, because they do not name the operation that now has its key.

**Rejected.** A key space of its own changes the ID index, snapshots, the member history and every reader, which would all have to keep the old keys too. A hashed marker ID has the same cost, and a debtor can still pay under it.

**Cost.** One record per chain block with a marker. Earlier entries have no bit, and a marker may have replaced one, so markers keep blocking their keys until the last entry of an earlier version has left the window.

**Tests.** `TestMarkerDoesNotConsumeItsOwnIDInVersion3`, `TestMarkerReplacesNoEntryInVersion3`, `TestChainsOfVersion2ContinueInVersion3`, `TestMarkerBlocksNoPaymentInVersion3`, `TestReplayAcceptsAPaymentUnderTheIDOfAMarkerInVersion3`. The reproducer looked only for the marker, which the relayed transfer needs. It now sends the payment, and passes with `--version-3`.
