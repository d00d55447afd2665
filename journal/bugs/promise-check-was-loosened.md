# Bug: promise-check-was-loosened

**Found by** an independent tester (a model), reviewing the history of the checks.

**Symptom.** Four rules of `check-promises` had an exemption whose cause was only inferred, so each could have hidden a defect of the node.
Later, `mixed-faults-activation` also failed on expiries without an event.

**Method.** A temporary build had the four old rules back. It ran both scenarios once, with 7 members, seed 1, 2,000 accounts and 200 transfers/s in bulk.

| Old rule | Violations: `mixed-faults`, activation | Why it was wrong | Test at a node |
|---|---|---|---|
| One tentative event per ID | 13, 0 | The ledger admits a retry after a lack of funds, and a node that lags holds both as tentative. | `TestNodeThatLagsSendsARejectionAndItsRetryAsTentative` |
| An attempt ends with an entry, or as `expired` with at least its own expiry | 79, 0 | A node that lags accepts a repeat, which an earlier attempt's marker cancels. It then reports that attempt's expiry, as every node does. | `TestCanceledAttemptIsReportedWithTheExpiryInTheMarker` |
| No 404 after a marker that executed in version 2 | 0, 1 | A marker that was built in version 1 holds no attempt to report. It still prevents a plain repeat. | `TestMarkerOfVersion1ThatExecutesInVersion2DescribesNoAttempt` |
| A repeat of a final transfer is never refused | 0, 0 | Before its last proven epoch, a node cannot know that its ledger is not the work of retired keys. | `TestNodeReportsNothingFinalBeforeItsTrustedEpoch` |

**Fix.** None of the four could be restored. Each exemption now needs evidence in the record. They are in `exemptions.go`, and
`exemptions_test.go` plants violations of their conditions.

| Exemption | It accepted | It now also requires |
|---|---|---|
| Tentative retry | Any event that names a tentative `AM04` | The final ledger has that rejection at that position, in version 2 or later. |
| Canceled attempt | Silence, once the marker was on the ledger | The acknowledging node itself reports `expired` afterwards. |
| 404 | Any marker requested up to 12 s after the activation | The marker's encoding holds no attempt. |
| 503 | Any message with "catching up from epoch" | Some node reported the named epoch, and this one had not. |
| 503 for a request with `retry_of` | Every one | The node has not reported the transfer as paid or reserved. |

## Expiries without an event

The same build had 33 violations of `recovery` in the activation run. In version 1 an expiry event is local to its node. The consumer
reads at another node for 2 s in every 8, and there receives the debit of a second attempt. Back at its own node, the first attempt's event is
[omitted](latest-cursor-replays-expiries.md). That fix had not changed the check.

| Option | |
|---|---|
| Send the expiry after the debit, as release 0.2.0 did | A consumer that takes an ID's last event as its outcome refunds a paid transfer. That was the reported bug. |
| Send the expiry, and the debit again | A consumer would book the debit twice. |
| The other node sends the expiry in order | A marker of version 1 holds no attempt, so that node cannot describe it. |
| Omit it | Kept. The stream ends with the ID's true outcome, and a plain position still replays the expiry. |

The check now accepts a missing event only if every marker of the ID was built in version 1, and **another** node sent the debit of
a later attempt. It also has a new rule: no expiry event follows the event of its ID's payment.
`TestExpiryEventMayBeOmittedOnlyAfterItsPaymentAtAnotherNode` plants violations of both.

**Cost.** On version 1, a consumer that changes nodes can miss the expiry of an attempt whose ID is paid. From version 2 on, every node sends the marker's event.

**Runs.** With the new rules, all 25 verdicts held in both scenarios with seed 1, and in the activation with seed 2. `mixed-faults` with seed 3
failed, and was not repeated: the machine's disk filled up and six nodes exited. The later faults then left four of seven signers without a vote log, so finality stopped. The run with 65 nodes was not repeated, and has never passed.

## Token revocations

A review found that a member's only node, which now also puts its revocations on the ledger, was not required to. The check now requires
the entry once that node has been current for 12 s after the faults. `TestEveryCheckCatchesItsPlantedFaults` failed without the rule.
It still accepts one entry for a token's name per request, since each request must end the tokens that were created before it.
With this rule, all 25 verdicts held in the activation with seed 1, and in `mixed-faults` with seed 3.

## 65 nodes on version 4

The runs had `--nodes 50 --accounts 10000 --rate 300`, so 15 secondary nodes, and seed 1, at load averages of 50 to 70 on 32 shared cores.

| Scenario | Commit | Responses | Result |
|---|---|---|---|
| `mixed-faults` | 8a9c0c6f | 349,229 | All 24 verdicts of version 4 held. One key rotation took 56.5 s, across the split. |
| `mixed-faults-activation` | e6810edc | 344,275 | 1,815 violations of `no-double-spend`, 2 of `exactly-once` and 4 of `one-outcome` |

The last six were a fault of the check. It assumed random IDs, but a fence's ID is derived, and two members' fences can share it. Fences are now compared per member.

The printed examples of the others are client-signed transfers with `DS02`. The clients' signers cite a block of version 3, so their transfers are
[unattributed](../decisions/payments/operations-across-the-activation.md) even if they are signed after the activation, and any token's revocation rejects them. The check got no exemption,
because signing clients must keep paying across the activation. Neither option below was built at first.

| Option | Against it |
|---|---|
| No fence of unattributed operations, and 503 for the revocation, as before | A stolen token's rows of version 3 pay unless the payment key is revoked. |
| The node refuses such a batch at admission | It saves the ID, but the client still pays nothing until it has a new signer. |

A second run of that scenario, with the corrected check and a temporary classification, violated only `no-double-spend`, 1,435 times. Each was a `DS02` after a fence of its member,
and 1,021 were sent after that fence. At least 1,424 were client-signed; the classification could not tell for the other 11.

The [first option](../decisions/payments/operations-across-the-activation.md#the-present-rule) was then built, with a credential for more operations of version 3. With the same check, all 25 verdicts held in one run each with 65 nodes
(346,369 responses, load average up to 139) and with `--nodes 19`. The tokens of that scenario belong to members with several nodes, so none of its revocations is confirmed within the run.
Only `mixed-faults` therefore tests what follows a confirmed one.

Of the five exemptions above, `exemptions.go` keeps only the 503 before a proven epoch, which version 4 does not change.

A review also found that `outcome_unknown` had replaced a 410 for which the check requires a lost disk. It now requires that for both.
