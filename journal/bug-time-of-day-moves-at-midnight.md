# A message's times changed at midnight

Found by an independent tester (a model), testing the core. The reproducer is `time-of-day-moves-at-midnight`.

**Symptom.** After midnight, a paid message with `FrTm` got 422, and one that was past its `RjctTm` paid.

**Cause.** A time without a settlement date was on the day of each run, and the start was checked before the look-up.

**Fix.** The start is checked only for a payment to send. The day is the earliest of today, that of `CreDtTm`, and that of the file's first payment. The reproducer's `CreDtTm` is years ahead, so its unpaid message has no day and still pays; a copy with a true `CreDtTm` shows the fix. Refusing every undated time would refuse messages that the manual permits.

**Cost.** An undated deadline in a message from an earlier day has passed.

**Tests.** `TestRepeatOnAnotherDayHasTheTimesOfTheFirstRequest`.
