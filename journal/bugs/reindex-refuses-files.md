# Files and searches get 503 during a reindexing (open)

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** After a removed memo key, a lost index or an upgrade from disk format 3, a node refuses them until it has [indexed every own entry again](../decisions/storage/reference-reindexing.md).

**Why it stays.** Indexing the newest 14 days first was the suggested fix. But an equal payment counts at any age if it has the same `MsgId`, follows the file's first run, or precedes protocol version 4, and a return must match exactly one transfer of any age.
A node that answered from a part of the index could pay twice, so the refusal is its only true answer. The old index is no substitute, since its secret is encrypted with the removed key. No code was tried.

The member's other nodes serve files meanwhile, and JSON transfers are unaffected.

**Test.** `TestKnownIssuesOfTheAPIStillShow/reindex-refuses-files` shows what is open.
