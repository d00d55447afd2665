# A row that lacked funds could be retried under two IDs

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `two-retry-paths-pay-twice`.

**Symptom.** `--retry-rejected` paid it under its next derived ID, and `retry_of` again under the first.

**Cause.** The file moved to the next ID after every rejection, although `AM04` does not consume an ID in protocol version 2.

**Fix.** The file retries under the same ID with `retry_of`. If the node refuses that, because version 1 rejected the transfer, it takes the next ID. The look-up still follows the IDs that 0.2.0 used, and the command fails and names both IDs if two are paid. An `AM04` ID that 0.2.0 has left behind can still be paid by a manual `retry_of`: the ledger has no link between the two.

That fix caused [a double payment across releases](retry-across-releases-pays-twice.md). The file now consumes the rejected ID first, and then takes the next one.

**Cost.** One more look-up per retried row.

**Tests.** `TestRowThatLackedFundsHasOneChainOfAttempts`, `TestRowWhoseRetryOfIsRefusedTakesItsNextID`.
