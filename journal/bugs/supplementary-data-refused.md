# Alternating elements in SplmtryData were unreadable

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `supplementary-data-refused`.

**Symptom.** The message was refused with a JSON error.

**Cause.** Repeats that are not adjacent gave one key twice.

**Fix.** Later runs of a name have the keys `NAME#2` and so on.

**Cost.** A creditor's node of 0.2.0 takes such a memo for plain text.

**Tests.** `TestSupplementKeepsTheOrderOfAlternatingElements`.
