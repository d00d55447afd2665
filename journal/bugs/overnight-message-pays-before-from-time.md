# A message from the evening before settled before its `FrTm`

**Found by** an independent tester (a model), testing the clients and connectors.

**How it showed.** A pacs.008 without a settlement date, created at 18:00 with `FrTm` 09:00, was paid at 06:00 the next morning. Release 0.2.0 refuses it.

**Cause.** The fix of `time-of-day-moves-at-midnight` put every time of day on the day of `CreDtTm`. That is the safe side only for a deadline.

**Fix.** An undated `FrTm` is on the current day again.

**Test.** `TestStartTimeWithoutADayIsToday`. The reproducer passes.
