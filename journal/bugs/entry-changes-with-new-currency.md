# Bug: entry-changes-with-new-currency

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A rejected entry's amount changed from 50000 to 500.00 when governance added its currency.

**Cause.** Entries were described with the current configuration.

**Fix.** A rejected or expired operation is described with the configuration of its own epoch, which also fixes the name of a creditor that is admitted later. No other entry can name what its epoch lacks.

**Cost.** A binary search over the epochs per unpaid entry. Receipts are unchanged, since issued ones must stay valid: the readable amount of such an entry can differ between two receipts.

**Tests.** `TestEntryKeepsItsDescriptionWhenItsCurrencyIsAdded`.
