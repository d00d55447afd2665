# `receipt verify --expect` accepted a recall as a payment

**Found by** an independent tester (a model), testing tokens and access.

**How it showed.** The receipt of a recall satisfied the expected ID, creditor, amount and currency of the command's own example.

**Cause.** A recall repeats the transfer's fields and is `final`, and the type had no default.

**Fix.** With any expected field, a type other than `transfer`, `exchange`, `issue` or `redeem` must be named. Defaulting to `transfer` alone would have broken scripts that verify exchanges. The Go example checks the type.

**Tests.** `TestExpectedPaymentIsNotSatisfiedByAnEntryThatPaysNothingNew` failed before. The reproducer's command exits with 1.
