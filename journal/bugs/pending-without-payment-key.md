# Without a payment key, a transfer stays pending (partly fixed)

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** After the revocation of the payment key, an unsent transfer stayed `pending` past its expiry, and so did its cancellation, until the member registered a new key.

**Cause.** In version 4 only the registered payment key can give an ID its entry. The attempt can never pay, but its ID is unused. If the node reported `rejected` or `expired` by itself,
a repeat at the member's other node, or after a lost disk, would pay it under the next key, and so would its `retry_id`.

**Fix.** In protocol version 5, the administration key may sign cancellations while the payment key is revoked. `revoke-payment-key` cancels the operations that its node lists as pending.
A repeat of the command does only that, at any node of the member. No load limit refuses these cancellations, since nothing else would drain an outbox that a thief has filled.

**Tried and withdrawn.** A rule that gave the nodes' identity keys that authority ended every pending operation without a request. It failed `TestOnlyARegisteredKeyConsumesAChosenID`: between the first two steps of the runbook,
the thief of a machine could consume the member's future IDs, as in [identity-key-consumes-ids](identity-key-consumes-ids.md).

**Open.** After an offline revocation, or at a node that was down, the transfer stays `pending` until the command is repeated there or a new key is set. No rule can end it without a request and keep that promise:
only the node knows the ID, and the thief of its machine has every key with which it could prove that.

A later review found no way within protocol version 5 either. A proof of the attempt needs only the revoked key, an offline revocation does not know the IDs, and an outcome that only one node stores would differ from that of a repeat at another. No code was tried.

**Cost.** The cancellation holds no attempt, so a look-up shows no amount. The token's daily limit stayed charged too, so a tester's retry under the new key got `limit_exceeded`.
The node now stores the attempt's charge beside the cancellation (`TestCancellationByTheAdministrationKeyRefundsTheDailyLimit`).

**Tests.** `TestRevocationOfThePaymentKeyCancelsPendingTransfers`, `TestAdministrationKeyCancelsOnlyWhileThePaymentKeyIsRevoked`, `TestOverloadRefusesNoCancellationOfAPendingIDByTheAdministrationKey`. `TestKnownIssuesOfTheAPIStillShow` shows what is open. The tester's script expects an outcome without a request, so it still shows the bug; the adapted copy repeats the command, and passes.
