# An acceptance was refused hours before its deadline

Found by an independent tester (a model), testing the fixes of payment files. The reproducer is `acceptance-refused-before-deadline`.

**Symptom.** The creditor's node gave `TM01` three hours before a `RjctTm` that had neither a date nor a UTC offset.

**Cause.** The [fix for late acceptances](accepted-after-message-deadline.md) read it in UTC-12, where the day can be the debtor's previous one.

**Fix.** The creditor's node applies no such deadline.

**Cost.** Such a transfer can be accepted until its timeout.

**Tests.** `TestCreditorAppliesADeadlineWithoutATimeZoneAtItsFirstPossibleInstantFromTheTimeout`, since [a later fix](acceptance-in-stall-passes-deadline.md).
