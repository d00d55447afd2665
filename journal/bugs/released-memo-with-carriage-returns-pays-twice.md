# A memo with lone carriage returns differed from that of 0.4.0

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** Release 0.4.0 paid a CR LF file whose memos had three lines, separated by lone carriage returns. The rerun was refused as changed (G4), and under a mistyped reference every row paid again (G29).

**Cause.** A regression from [doubled-carriage-return-is-refused](doubled-carriage-return-is-refused.md). Both builds turn carriage returns into line feeds if there are over two per line feed, but the new one did not count those of CR LF.

**Fix.** It counts as 0.4.0 does. The two readers were then compared on about 32,000 random files that 0.4.0 accepts.

**Cost.** None. The comparison still differed for a quoted cell with carriage returns after a title row with an unpaired quote. It did not cover a lone carriage return within the first line.

**Test.** `TestManyLoneCarriageReturnsAreLineFeedsAsInRelease040`.
