# A Greek reference in capitals paid a file twice

Found by an independent tester (a model), testing the clients. The reproducer is `greek-capitals-pay-twice`.

**Symptom.** `Μισθοδοσία Νοεμβρίου` and `ΜΙΣΘΟΔΟΣΙΑ ΝΟΕΜΒΡΙΟΥ` were two files.

**Cause.** Greek drops its accents in capitals, and the [case variants](reference-case-pays-twice.md) kept them.

**Fix.** The variants include the reference without accents, and for an unaccented one each placement of an accent on the last syllables of each word. The library's Greek upper case
alone missed `ΜΑΪΟΣ`, whose diaeresis `Μάιος` lacks.

**Cost.** About four variants per unaccented word, so a new reference of seven or more such words can be refused as having too many spellings.

**Tests.** `TestGreekReferenceInCapitalsHasNoAccents`.
