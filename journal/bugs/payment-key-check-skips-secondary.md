# `update` published a payment key that the paying secondary had not loaded

**Found by** an independent tester (a model), testing earlier leads.

**How it showed.** The primary had no payment key, and the secondary was not restarted. `update` succeeded, and every transfer at the secondary got 403.

**Cause.** For a node without a state, the check took `has_payment_key` from the node that it was connected to.

**Fix.** A node without a state is assumed to need the key, so the command asks for its state.

**Tests.** `TestNodeWithoutAStateIsAssumedToNeedThePaymentKey` failed before. In the reproducer, `update` exits with 1.
