# `revoke-payment-key` left issuances, decisions and policies pending

**Found by** an independent tester (a model), testing the operator's tools. It is a remainder of [pending-without-payment-key](pending-without-payment-key.md).

**Symptom.** The command exited with 0, and a pending issuance, redemption, acceptance or policy got no outcome until a new key was set.

**Cause.** It cancels what its node lists as pending, and the listing knew only transfers, exchanges, returns, recalls and their refusals.

**Fix.** One list of the kinds that need the payment key serves the listing of pending operations and the command.

**Cost.** Eight more requests per run.

**Test.** `TestRevocationOfThePaymentKeyCancelsPendingTransfers` has five more kinds, and fails without the fix. The tester's script passes.
