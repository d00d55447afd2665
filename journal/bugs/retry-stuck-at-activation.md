# A retry could not execute after the activation

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `retry-stuck-at-activation`.

**Symptom.** It stayed `pending` until its expiry.

**Cause.** Version 2 requires an attempt to name the marker of version 1, which an attempt of version 1 cannot.

**Fix.** The sweep at a new epoch signs such an attempt again with the marker as its predecessor, if the node accepted it after that marker. The repeat of a client-signed one gets 422 with the position to name.

**Cost.** Without a repeat, a client-signed one stays `pending` until its expiry.

**Tests.** `TestAttemptAfterAMarkerOfVersion1OutlastsARestartAndTheActivation`, `TestSignedAttemptThatTheActivationInvalidatesSaysSo`.
