# A new payment key left a cancellation of the administration key pending for an hour

Found by an independent tester (a model), testing protocol version 5.

**Symptom.** `revoke-payment-key` stored its cancellation of a pending transfer, and the node stopped before a block had it. The member then set a new payment key. After its restart the node reported the ID as `pending` until the cancellation expired, and a request to cancel it changed nothing.

**Cause.** The [cancellation](pending-without-payment-key.md) replaces the transfer in the outbox, and the administration key has authority for it only while no payment key is listed. The node cancels only revocable operations at a cutoff.

**Fix.** At a start and at each new epoch, the node signs such a cancellation itself, with the same expiry. One under an earlier payment key, which may be stolen, still waits for its expiry.

**Cost.** One more pass over the outbox per epoch, for a member that has had a cutoff. A node without the payment key still waits for the expiry.

**Tests.** `TestNewPaymentKeySignsAPendingCancellationOfTheAdministrationKey`.
