# Bug: first-release-greek-reference-pays-twice

**Found by** an independent tester (a model), testing payment files.

**Promises:** G4, G5, G19.

**Symptom.** A file that release 0.1.0 paid under `μισθός` paid again under `ΜΙΣΘΟΣ`. So did `Straße` under `STRASSE`, `Kasım` under `KASIM` and `NİSAN` under `nisan`:
11 of 11 such pairs on real nodes, and none after the fix.

**Cause.** The [spellings for that release](first-release-reference-case-pays-twice.md) mapped each letter alone, by the default rules of Unicode.

**Fix.** They now start from every [case variant](reference-case-pays-twice.md) of the reference and of its words, and add the Turkish capitals and `ẞ`.

**The same mistake in current IDs** (`mixed-greek-reference-pays-twice`), found by this fix's test. The [Greek variants](greek-capitals-pay-twice.md) accented all words or none. So a file under
`Εισφορές ΕΦΚΑ` or `Ενοίκιο για τον μήνα` paid again in capitals, also without 0.1.0 (3 of 3 pairs on real nodes). Each word now has its accented and unaccented forms.

**Cost.** Four IDs per added spelling for a new file. A Greek word has one or two more variants.

**Regression: `greek-reference-is-refused`.** An independent tester (a model), testing payment files, showed that five long words in capitals then exceeded the limit of 4,096 variants.
The limit for Greek accents is now 16,384, which takes at most 110 requests. `TestFiveLongGreekWordsInCapitalsAreWithinTheVariantLimit` failed before, and the tester's script passes.

**Open.** Other rules, such as the Dutch `IJssel`, and mixed forms with over 4,096 combinations belong to the known issue `first-release-reference-case-pays-twice`.

**Tests.** The new cases of `TestContentIDIsFoundUnderAReferenceInAnotherCase`, and `TestGreekReferenceCanMixAccentedAndUnaccentedWords`, failed without the fix.
