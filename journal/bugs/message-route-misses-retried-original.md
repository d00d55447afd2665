# The message route missed a retried original without read_memos

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A pacs.004 with `OrgnlUETR` got 422 over HTTP, and was paid as a file.

**Cause.** The route's own filter kept only the transfer with that very ID.

**Fix.** It keeps the UETR's retries too, as the search does. There is no cost.

**Test.** `TestMessageWithoutMemoAccessReturnsARetriedOriginal`.
