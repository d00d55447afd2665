# A file that 0.4.0 had paid got another memo

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** Release 0.4.0 paid a row whose quoted memo had CR CR LF. The rerun was refused as a changed row (G4), and under a mistyped reference the row paid again (G29).

**Cause.** A regression from [doubled-carriage-return-is-refused](doubled-carriage-return-is-refused.md). It normalized line endings inside quoted cells too, where 0.4.0 kept one carriage return.

**Fix.** The normalizer tracks quotes, and leaves a quoted cell as 0.4.0 read it. Accepting both memos in the comparison was rejected, since the fingerprint and the manifest have only one digest.

**Cost.** Such a memo has CR LF where that of a clean file has LF. After an unpaired quote in a title row, the reader treats CR CR LF as 0.4.0 did.

**Test.** `TestCarriageReturnsInAQuotedCellAreThoseOfRelease040`.

[Another kind of memo](released-memo-with-carriage-returns-pays-twice.md) still changed.
