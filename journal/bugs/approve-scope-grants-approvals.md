# The scope that a limited token needs for decisions also approves payments (open)

**Found by** an independent tester (a model), testing the limits on tokens. It follows from the rule that a token with limits decides and recalls only with the scope `approve`.

**How it showed.** A screening token with that scope and a limit of 0.01 approved a payment of 500,000 USD.
Payments of release 0.3.0 and earlier name no token, so a limited token also needs the scope to recall its own (`own-old-payment-needs-approve`).

**Untried.** A scope for decisions alone.

**Test.** It has no expected-failure test yet.
