# A row was reported as refused, and paid later

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** The primary stored a row. A rerun at the secondary could not send it, as for a token's limit or a passed deadline, and reported `refused`. The primary then paid it.

**Cause.** A node knows only its own outbox. [An earlier fix](file-rerun-reports-stored-row-not-paid.md) had changed only the summary's wording.

**Fix.** A node can ask its member's other nodes which IDs they have (`include_other_nodes` of `GET /v1/transfers/known`). The command does so for every refused row, and reports `unknown`, with the same reason, if a node has it or does not respond.

| Option | Why not |
|---|---|
| `unknown` for every refusal at a member with several nodes | A row over a limit would stay unknown in every run. |
| `unknown` only while a node is unreachable | A connected node can hold a row that a producer delays. |
| Cancel the ID | It would stop the earlier run's valid payment, and consume the ID. |

**Cost.** One request per 150 refused rows, and three optional message types between a member's nodes. While one of those is down or runs 0.4.0, every refused row is `unknown`.
A node that was removed, or that lost its disk, cannot be asked, so the summary still says to keep a refused row's ID. A pacs.002 has such a row as `PDNG` either way.

**Test.** `TestRowIsRefusedOnlyIfNoNodeOfTheMemberHasIt`.
