# The pacs.008 of a reserved transfer equaled that of a paid one

**Found by** an independent tester (a model), testing the documents against the promises.

**Symptom.** Only an HTTP header told the two apart. The Go client and `transfer show` dropped it, so a saved message could not show that it was unpaid.

**Fix.** The message of a reserved transfer has the processing instruction `<?lindqvist transfer-status="reserved"?>`.

| Option | Why not |
|---|---|
| Refuse the message until the transfer is final | A creditor reads it to decide, as the released manual shows. |
| A `SplmtryData` element | Version 02 of the schema has none, and the debtor can write one too. |

**Limit.** As in other ISO 20022 systems, a pacs.008 is an instruction and no confirmation. A parser that skips the mark must still book by the status or the events.

**Test.** `TestRetriedRowKeepsItsUETR` reads the message before and after the acceptance.
