# An unpaired quote in a title changes a memo that 0.4.0 paid (open)

**Found by** an independent tester (a model), testing the CSV reader against that of release 0.4.0. It is a regression of [doubled-carriage-return-is-refused](doubled-carriage-return-is-refused.md).

**How it showed.** Of 400,000 random files with carriage returns and quotes, 0.4.0 accepted 258,680. This reader refuses 788 of those, and gives other cells for 870.
In 866, the title has an odd number of quotes: `Pipes 5"\ncredit_account,amount,memo\na,1,"x\r\r\ny"\n` had the memo `x\r\ny`, and now has `x\ny`. The other four mix line endings.
A changed memo paid again in [a similar case](carriage-return-in-first-line-pays-twice.md); this one was not run on nodes.

**Cause.** The title's quote inverts `lineEndingNormalizer.isQuoted` for the rest of the file.

**Untried.** Three patches of the new rule each left a case. Reading every file as 0.4.0 does, and only dropping surplus carriage returns after a closing quote, may end the whole kind. The comparison should become a seeded test.

**Test.** It has no expected-failure test yet.
