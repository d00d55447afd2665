# A change of policy lets a pacs.008 settle after its deadline

Suspected by a model, by reading, and then reproduced on a devnet in 3 of 3 runs.

**Symptom.** The credit account began to require acceptance between the command's look-up and its submission. The transfer, whose `RjctTm` had no UTC offset, was reserved,
and accepted 5 s after that time (G16). With an offset, the acceptance is refused.

**Cause.** Only the debtor's command knows the time zone. `limitReservation` keeps the reservation from outlasting the deadline, but under the policy at the time of the plan.
The creditor's `moveToEarliestZone` relies on that, and excludes every instant before the timeout.

**Open in release 0.3.0.** These fixes were considered, and none was built:

| Fix | Defect |
|---|---|
| Look up the policy again before each request | It can still change while the transfer is pending. |
| The creditor applies the earliest zone after the transfer's entry | It would refuse most such acceptances after at most 15 minutes, even under an unchanged policy with a timeout of hours. |
| The command adds the offset to the memo | Released programs refuse a new member of the memo, and a changed element makes a rerun with them a conflict. |
| A public deadline in the transfer | It changes execution. |

**Ended** by [protocol version 4](../decisions/ledger/deadlines.md).
