# Without a payment key, a transfer stays pending

Found by an independent tester (a model), testing the known issues.

**Symptom.** After the revocation of the payment key, an unsent transfer stays `pending` past its expiry, and so does its cancellation, until the member registers a new key.

**Cause.** In version 4 only the registered payment key can give an ID its entry.

**Open.** No fix in the node is safe. The attempt can never pay, but its ID is unused. If the node reported `rejected` or `expired` by itself, a repeat at the member's other node, or after a lost disk, would pay it under the next key, and so would its `retry_id`.
The identity key must not end IDs: that was `identity-key-consumes-ids`. Registering a new payment key ends every such transfer.
`TestKnownIssuesOfTheAPIStillShow` shows the bug.

## Rule for version 5

While a member's payment key is revoked, its administration key has authority for `cancellation`, before and after that operation's expiry. The batch must cite a block from `CutoffAtMs` on. Nothing else changes, so such an entry is `rejected` with `DS02`.
The command that revokes the key then signs cancellations for the IDs that the member's nodes list as pending.
