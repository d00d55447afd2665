# A carriage return in a file's first line changed the memos that 0.4.0 had paid

**Found by** an independent tester (a model), testing the fixes of payment files. No release has this bug.

**How it showed.** Release 0.4.0 paid a file with a lone carriage return in its title and in each quoted memo. The rerun was refused as changed, and under a mistyped reference every row paid again.

**Cause.** The [rule for lone carriage returns](doubled-carriage-return-is-refused.md) also changed quoted cells.

**Fix.** A quoted cell follows only the rule of 0.4.0: its carriage returns become line feeds if the file has over two per line feed. The tester's script passes.

**Not tested.** An unquoted memo with a lone carriage return in such a file. By the code, that character now ends the row.

**Test.** `TestCarriageReturnInTheFirstLineChangesNoQuotedCell`.
