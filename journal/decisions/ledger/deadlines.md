# Deadlines in execution

**Status:** In force.

## Problem

A pacs.008 states its deadline in the encrypted memo, so only the creditor's node could enforce it for a reserved transfer. After two rounds of fixes, three cases remained:

- [A client-signed acceptance](../../bugs/accepted-after-message-deadline.md) through another member's node settled 5 s late.
- A deadline without a UTC offset relied on the account's policy, and [a change of that policy](../../bugs/policy-change-passes-deadline.md) made it settle late in 3 of 3 runs.
- [A timeout of 5 s fired in a stall](../../bugs/short-timeout-runs-in-stall.md), because the reservation clock pauses only once an anchor is 12 s old.

## The message's deadline

| Option | Why not |
|---|---|
| The debtor refuses if the account's timeout reaches beyond the deadline | It refuses messages that a creditor accepts in seconds, and the policy can change. |
| An acceptance must expire by the deadline | Only the creditor can check that, and it is the party that may be late. |
| **A public `settle_by` in the transfer** | Chosen. It takes 9 bytes, and every member can read the time. |

Timeouts precede a block's operations, so a late acceptance normally finds no reservation (`NOOR`). It gets `TM01` only behind more than 2,000 timeouts.
The creditor's node keeps its own check for reservations without `settle_by`, which released signing clients still make.

## The policy's timeout

| Option | Result |
|---|---|
| Pause the clock, as in protocol version 3 | A timeout in the first 12 s of a stall fires. |
| Fire once the anchor has passed the deadline, and delete the pause | None fires in a stall. But after a stall of 10 minutes, every reservation with the default timeout is released in the first blocks, before its creditor has seen it. |
| **Both** | Chosen. A timeout of 5 s outlasts a stall of 20 s, and keeps its 5 s. |

The anchor rule had been tried for version 3 and undone, because a decision just after `decision_deadline` can apply. No rule avoids both defects, since a block cannot tell slow finality from
the start of a stall. Version 4 separates them: the policy's timeout is a minimum for the creditor, and `settle_by` a maximum for the debtor.

The model test's anchors were all 11 to 13 s old, so under the new rule its workload had no timeout at all. Its check of coverage reported that, and half of its blocks now have a recent anchor.

## A stall counted twice

`mixed-faults` found 14 reservations that stayed open 8.6 s longer than it allows. In a stall, execution subtracted the anchor's age from a clock that was already paused since that anchor.
The clock thus ran backward, and a timeout that the last checkpoint had passed waited for the end of the stall. Only the slots after the last pause are subtracted now. The model had
the same formula, so it did not find this. A directed test reproduces it.

That was a real bug, but the wrong guess for those 14: the next run showed the same 8.6 s once. By its request times, the deadline was about 0.6 s before a partition, so at the stall's last checkpoint.
No anchor had passed it, and the timeout rightly waited. The check counted a stall only if that checkpoint preceded the deadline. It now also counts one that starts up to 1 s after it.
