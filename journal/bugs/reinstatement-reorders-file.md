# A file's later rows overtook those that a suspension had refused

**Found by** an independent tester (a model), testing with a record of clients' requests.

**Symptom.** The first request of a large file got `key_not_authorized`. The member was reinstated, the next request paid, and the rerun's first row lacked funds.

**Cause.** Only a retryable refusal held the later rows. This one is not retryable, but it concerns the member, and can end at any time.

**Fix.** It holds the later rows in all three places that divide a file: the steps of one admission, the parts of `SubmitOrderedTransfers`, and the command's requests. That covers a revoked or missing payment key too.

**Cost.** The rows of the later requests are `unsent` instead of `refused`.

**Tests.** `TestNoRowOvertakesThoseThatASuspensionRefused`, `TestNoRowOvertakesOneThatLackedAuthority`.
