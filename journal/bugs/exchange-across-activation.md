# The repeat of a paid exchange got 422 after the activation

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `exchange-across-activation`.

**Symptom.** An exchange with a memo from protocol version 1 got "the signature covers no memo" on version 2.

**Cause.** The request was validated against the current epoch before its ID was looked up.

**Fix.** The signature selects the form of the exchange, and the epoch's rule refuses only a new attempt. A counter leg that names a version or a memo key which the node lacks gets 503.

**Cost.** Open offers with a memo still end at the activation, since the ledger rejects them with `FF01`.

**Tests.** `TestRepeatOfAnExchangeKeepsItsStateAcrossTheActivation`.
