# Bug: earlier-stall-refuses-acceptance

**Found by** an independent tester (a model), testing the fix of [acceptance-in-stall-passes-deadline](acceptance-in-stall-passes-deadline.md), which caused it.

**Symptom.** Long after a stall of 45 s, a creditor lowered an account's timeout. The acceptance of an open reservation then got `TM01`, three hours before its `RjctTm`, which had no UTC offset.

**Cause.** The node places such a deadline just after the reservation's original timeout, which the ledger does not store. It used the greater of the present policy's timeout
and a lower bound, which falls with every stall since genesis. A refusal needs the true value or an upper bound.

**Fix.** If the two bounds give different deadlines, the node reads the policy that preceded the transfer from its member's history. Without that entry it uses the upper bound.
This also keeps a raised timeout from postponing the deadline.

**Rejected.** Trusting the present timeout if it lies between the bounds: the reproducer's lowered timeout does.

**Limit.** At a node that lacks the policy's entry, a stall during the reservation can still pass the deadline. README.md lists that under `accepted-after-message-deadline`.

**Test.** `TestDeadlineWithoutAUTCOffsetFollowsTheTimeoutOfTheReservationAfterAStall`. Its three cases were each 15 minutes off before the fix. The reproducer passes, also with `--automatic`.
