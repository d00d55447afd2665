# A decline at a node without a payment key left no entry

**Found by** an independent tester (a model), testing tokens, as a further case of [keyless-node-revocation-has-no-fence](keyless-node-revocation-has-no-fence.md). That fix had left it.

**Symptom.** The decline succeeded, and the ID stayed open. The member's other node then paid it for the root token. After an older copy had overwritten the tokens directory, the declined client-signed payment itself paid.

**Cause.** A cancellation needs the payment key. When the outbox refused it, only the token stores held the decline.

**Fix.** After any such refusal, the node writes the entry that a declined offer has, which its identity key signs. Every approved payment is checked against that entry.
A node that can cancel the ID does so within a second of finding the entry, and the decline waits for that if another node has reported a payment key.

**Rejected.** Cancelling the ID of every declined approval. A decline from before protocol version 4 left its ID to a corrected payment.

**Cost.** Such a decline waits for one or two checkpoints. An approved payment needs one more look-up of an ID.

**Left.** If no node has the key within the approval's 24 hours, the ID stays open to other content and other tokens. A node of release 0.4.0 neither reads the entry nor cancels.

**Tests.** `TestDeclineWithoutAPaymentKeyOutlastsAnOverwrittenTokensDirectory`, `TestDeclineWithoutAPaymentKeyWaitsForTheCancellationByAnotherNode`.
