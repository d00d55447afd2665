# An unpaired quote in a title changed a memo that 0.4.0 had paid

**Found by** an independent tester (a model), testing the CSV reader against that of release 0.4.0. It was a regression of [doubled-carriage-return-is-refused](doubled-carriage-return-is-refused.md), and no release has it.

**How it showed.** Of 400,000 random files with carriage returns and quotes, 0.4.0 accepted 258,680. The new reader refused 788 of those, and gave other cells for 870.
In 866, the title had an odd number of quotes: `Pipes 5"\ncredit_account,amount,memo\na,1,"x\r\r\ny"\n` had the memo `x\r\ny`, and then `x\ny`. The other four mixed line endings.
A changed memo paid again in [a similar case](carriage-return-in-first-line-pays-twice.md); this one was not run on nodes.

**Cause.** The reader had a new rule for all files, with exceptions that imitated 0.4.0. The title's quote inverted the quote state on which those relied. Three patches of that rule had each left a case.

**Fix.** The reader applies the rule of 0.4.0, and differs only where that release fails:

- If that finds no header, every line ending becomes a line feed, and the search is repeated.
- Below the header, carriage returns between a closing quote and a line feed are dropped. `encoding/csv` drops one itself and refuses more. It also refuses bare quotes, so the quote state is exact in every file that it accepts.

**Cost.** The defects of 0.4.0 in files that it accepts stay. With three carriage returns per line ending, a row's number counts each as a line.

**Tests.** `TestEveryFileThatRelease040AcceptsHasTheSameRows` compares the cells, row numbers and final line ending of 5,000 seeded files; one run with 400,000 found no difference either. `TestQuotedHeaderAndTitleAdmitEveryLineEnding` covers the files that 0.4.0 refused.
