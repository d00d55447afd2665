# A rerun paid a row after its deadline

Found by an independent tester (a model), testing clients and connectors. The reproducer is `rerun-drops-deadline`.

**Symptom.** The repeat of a pending row reached a node that did not know it, and was paid with the default lifetime.

**Cause.** A repeat had no expiry.

**Fix.** A row with an expiry or a deadline is repeated with its attempt's expiry.

**Cost.** None.

**Tests.** `TestExpiryIsNeverLeftToTheNodeIfAMessageHasADeadline`.
