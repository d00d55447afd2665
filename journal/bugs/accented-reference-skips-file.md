# The checks of a reference matched too much

Found by an independent tester (a model), testing the fixes of payment files. The reproducers are `accented-reference-skips-file` and `counter-reference-is-refused`.

**Symptom.** A file under `bonus Mára` was reported as paid by that of `bonus Mara`. Equal files under `-am` and `-pm`, `-09` and `-0a`, or `-I` and `-II` were refused.

**Cause.** The [Greek variants](greek-capitals-pay-twice.md) dropped the accent of every script, and the [check for typing errors](two-references-pay-twice.md) knew few counters.

**Fix.** Only Greek letters lose their accents, and those counters name different files. `run-101` and `run-1001` still need the flag, since they have the form of `203` for `2030`.
The second reproducer therefore still shows that pair, and the manual states the rule.

**Tests.** `TestAccentOfALatinLetterMakesAnotherReference`, `TestTypingErrorsAreSimilarAndCountersAreNot`.
