# A row that was pending at the activation paid beside its variant

**Found by** reasoning, and reproduced by an independent tester (a model).

**Symptom.** On version 3, a secondary node stored six rows of three files and was killed. After the activation of version 4, the primary paid the same files
without their IDs or under another reference. The secondary restarted, and all six rows paid again.

**Cause.** A row of version 3 has no fingerprint, so execution took it for a plain transfer.

| Option | Against it |
|---|---|
| Refuse files for `max_lifetime_ms` after the activation | An hour without files. |
| Cancel every transfer that is pending at the activation | Rejects plain transfers during a rolling upgrade. |
| Wait until each of the member's nodes reports that it holds none | One stopped secondary blocks files for that hour. |
| The returning node searches its history | Its earlier batch may be at a producer already. |
| Execution compares the public fields | Chosen. It can reject a stranded transfer that differs only in its memo or account, which is safe to retry. |

**Fix.** For `max_lifetime_ms` after the activation, a paid row also records its creditor, amount and currency. Execution rejects (`FF01`) a transfer with those fields if
its batch cites a block of version 3.

That alone was my first design, and its test fails: a node signs its outbox again after a restart, and cites its latest block. The log now says which operations
were admitted in version 4, and the router cites the activating block while any other transfer is pending. That normally lasts one finality.

A run that planned on version 3 also sent its rows unchecked after the activation. It now asks for the check on either version, unless the node is of release 0.3.0.

**Tests.** `TestRowThatIsPendingAtTheActivationDoesNotPayAfterItsVariant` and `TestRunThatSpansTheActivationChecksItsRows`. On real processes, 0 of the 6 rows now pay twice.

## What a review found

A second tester (a model) reproduced two more double payments in Go tests.

| Sequence | Fix | Test |
|---|---|---|
| The variant passes its check, the old row executes, and then the variant does. The rule covered only the other order. | A paid transfer of version 3 records its public fields too, and a row that was checked before that slot gets `FF01`. | `TestVariantDoesNotPayAfterAVersion3RowThatFollowedItsCheck` |
| A row is built on version 3, and admitted on version 4. | The version at the start of the request counts. That replaces a 503, which covered only the reading of a bulk body. | `TestRowBuiltInVersion3AndAdmittedInVersion4DoesNotPayAfterItsVariant` |

Refusing such a row at its admission was rejected, because a released command repeats a refused item in a form that gets no check.

On real processes, `audit` then failed on an honest ledger: the log has no batch references, so the replay paid a transfer that had got `FF01`. The replay now gives such an entry its earliest
possible reference. For the same reason, my first rule was wrong to record only transfers that cite version 3. Every unchecked transfer whose expiry fits such a batch is recorded.

This design also rejected plain transfers. [They now state a credential](../decisions/payments/operations-across-the-activation.md), which replaced the version in the log.
