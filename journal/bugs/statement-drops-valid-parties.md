# A camt.053 dropped valid parties

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `statement-drops-valid-parties`.

**Symptom.** A debtor without a name, any party with a line break, and all but one invoice reference were missing.

**Cause.** The memo passed through the stricter rules for JSON input.

**Fix.** The statement copies the memo's elements under a table of the schema's own rules, and drops only an invalid value and what requires it. The table follows the components of pacs.008.001.08; no schema of camt.053 was at hand.

**Cost.** Larger statements.

**Tests.** `TestStatementKeepsWhatTheSchemaPermits`.
