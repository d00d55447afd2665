# The documents contradicted each other

**Found by** an independent tester (a model), listing the promises. It named 17 pairs.

Each was decided by the code, and the product did not change for it.

| Pair | Result |
|---|---|
| A third of the signers, for safety and for liveness | Safety holds with at most a third Byzantine. Finality needs fewer than a third down, and the README says both. |
| A transaction of another debtor agent | The command skips it and fails. The API refuses the message, since a pacs.002 could not report it. |
| Exit status 0 of a file | A `skipped` row gives 1; `--no-wait` and `--dry-run` have their own meaning. |
| A repeat always gets its stored state | Not from a node that is too short of CPU to decode a bulk request, and no unpaid outcome from one that is not current. |
| A bulk item fails alone, or the request is refused whole | Only the overload window treats a request's new operations together. |
| The loss of `outbox/expiries/`; whether other members know an expiry | Both statements were true for version 1 only. A marker holds the attempt. |
| `expired` needs a later checkpoint | Or the member's removal. |
| Which gap refuses payments | One that reaches back beyond the duplicate window. |
| A corrupt file stops the node | Unless the node can rebuild or fetch it. |
| Clock steps need no assumption | Steps on most signers make ledger time drift by 3 s per minute. |
| The scope `read`; a BIC for a name; `decision_deadline` | Each page now has the exception that another had. |
| Whether a removed member connects | Only to read the ledger up to its removal. |
| A terminal status cannot change | That holds for an attempt, not for its ID. |

**Test.** None can compare prose. The links of the manual are checked by the tests of `cmd/lindqvist`.
