# A token limited to 10 USD paid 900,000 USD under the ID of its expired transfer

**Found by** an independent tester (a model), testing the known issues.

**How it showed.** A node that was `ready` but not current committed the expiry marker of a transfer of 0.01. A new attempt with that ID and another amount got 202 and became final.

**Cause.** The outbox skipped its `Authorizer` whenever it had a record of the ID, and took that for an extension. A node that is not current keeps the record of an ended attempt. Client-signed batches had the same test.

**Fix.** Every attempt goes to the `Authorizer`. It is told whether the attempt extends a record whose content was compared, and who was charged for that record. Only that charge is skipped. [The extension](limited-token-extends-foreign-payment.md) has the alternatives.

**Tests.** `TestNewAttemptUnderTheIDOfAnEndedRecordIsAuthorizedAsNew` covers both paths, and fails with the old condition. The reproducer gets 403.
