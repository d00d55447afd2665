# Small bulk requests with invalid items exhausted a node's memory

**Found by** an independent tester (a model), testing access control.

**Symptom.** 540 waiting requests of 60 KB, each with 19,999 items `{}`, took a node to 2 GiB while its budget counted 31 MiB. Empty `TxInf` elements did the same.

**Cause.** The budget charged bytes on the wire. An item of 2 bytes keeps an error, a result and a problem.

**Fix.** A request is charged the greatest of its bytes and an estimate of its decoded form (`memory_budget.go`):

| Form | Charge |
|---|---|
| An item of a list, or an operation of a signed batch | 512 bytes, as it is decoded |
| A single JSON body | 128 bytes for each comma, before it is decoded |
| A message, until it is planned | 256 bytes for each `<` and `=` |
| A planned message | 3 KiB for each transaction |
| The read buffers of a list | 128 KiB, until the end of the body |

**Rejected.** The sum of the bytes and the estimate would lower the capacity for memos of 2 KB by a fifth, and the maximum errs by at most a factor of two.
Counting `TxInf` in the text would miss UTF-16. The charge of one message is capped at that of the largest, since a message above its token's limit would get 429 forever.

**Result.** The same 900 requests gave 202 MiB.

**Cost.** One token can have about 260,000 items in large requests at once. A message with many short tags is charged about twice as much while it is parsed.

**Later.** [Headers, unread bodies and a reference's earlier rows](uncharged-request-memory.md) still had no charge.

**Tests.** `TestEmptyItemsUseUpTheMemoryBudget`, `TestBodyIsChargedForItsArrays`, `TestMessageIsChargedForItsTransactions`.
