# An identity key could decide the outcome of an ID

Found by an independent tester (a model), testing known issues. The reproducer is `identity-key-consumes-ids`.

**Symptom.** A batch of markers, signed with a node's identity key, made one future ID `expired` and another `final`.

**Cause.** The ledger accepts any marker from an identity key, any API relayed one, and a marker passed for a payment.

**Fix.** No node relays a client-signed marker, and [`Store.ResolveID`](id-resolution.md) never reports one as `final`. This is partial: a holder of the key who speaks the peer protocol can still cancel an attempt or block an ID for one duplicate window. Refusing that changes execution.

**Cost.** A program can no longer submit markers, which no document described.

**Tests.** `TestNodeTakesNoMarkerAndNoCollidingID`, `TestMarkerNeverPassesForAPayment`.
