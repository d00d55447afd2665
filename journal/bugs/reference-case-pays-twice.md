# A reference in capitals paid a file twice

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `reference-case-pays-twice`.

**Symptom.** `Kasım maaş` and `KASIM MAAŞ` were two files. So were words with `ς` or `ß`.

**Cause.** Lower-casing each letter is not case folding.

**Fix.** The derivation is unchanged. If the first ID under a reference is unused, the run searches the first ID of each spelling that differs only in case, and adopts a used one. Folding was rejected by reasoning: it would not find a file that 0.2.0 started in lower case and that is rerun in capitals, and 0.2.0 would pay again a file that a folding release started. Two spellings can still both pay if the first run's first row is unknown to the second run's node.

**Cost.** A request per 150 spellings. A new reference with over 4,096 of them, such as 13 capital I, is refused.

**Tests.** `TestCaseOfAReferenceMattersInNoLanguage`.
