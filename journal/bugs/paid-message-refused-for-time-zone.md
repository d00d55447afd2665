# A time without an offset hid the report of a paid message

Found by an independent tester (a model), testing the fixes of payment files. The reproducer is `paid-message-refused-for-time-zone`.

**Symptom.** A message that the command or release 0.2.0 had paid got 422 `DT01` when it was repeated over HTTP.

**Cause.** The fix of `node-time-zone-moves-deadline` refused the time while parsing, before the look-up of earlier attempts.

**Fix.** The payment keeps the error, and the plan raises it only for a payment that it would send. That includes returns and recalls.

**Cost.** A new message with such a time is refused after the look-up instead of before it.

**Tests.** `TestUnknownTimeZoneRefusesOnlyUnsentTransactions`.
