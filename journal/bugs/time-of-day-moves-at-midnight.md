# A message's times changed at midnight

Found by an independent tester (a model), testing the core. The reproducer is `time-of-day-moves-at-midnight`.

**Symptom.** After midnight, a paid message with `FrTm` got 422, and one that was past its `RjctTm` paid.

**Cause.** A time without a settlement date was on the day of each run, and the start was checked before the look-up.

**Fix.** The start is checked only for a payment to send. The day is the earliest of today, that of `CreDtTm`, and that of the file's first payment.

The reproducer's `CreDtTm` is years ahead, so its unpaid message has no day. Such a deadline is now refused as ambiguous, unless it is within the maximum lifetime.

**Open.** In that hour the message pays on any day. A refusal stores nothing, so every rule that pays it at some time of one day pays it at that time of the next. Refusing it always
was built, and refused the valid message of the reproducer `deadline-hides-paid-transactions`, whose deadline is seconds ahead.

**Cost.** An undated deadline in a message from an earlier day has passed. One in a message from a later day needs `IntrBkSttlmDt`.

**Tests.** `TestRepeatOnAnotherDayHasTheTimesOfTheFirstRequest`, `TestDeadlineWithoutADayIsRefusedUnlessItIsImminent`.
