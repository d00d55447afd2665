# Counters in a reference were taken for typing errors

Found by an independent tester (a model), testing payment files. The reproducer is `counter-reference-is-refused`.

**Symptom.** A job with an equal first row was refused under `-am` and `-pm`, hexadecimal or Roman counters, and under `run-1000` after `run-100`.

**Cause.** `areInOneSeries` knew only single letters, and numbers of equal length or of up to three digits.

**Fix.** It knows those counters. A longer number passes if a recent file has used the number before it.

**Left.** `run-1001` after only `run-101` is refused until `--allow-similar-reference`: it cannot be told from a doubled digit. Exempting every last number would let `sweep-2030108` pay `sweep-20300108` again.

**Tests.** `TestTypingErrorsAreSimilarAndCountersAreNot`, `TestCounterOfAReferenceContinuesBeyondThreeDigits`.
