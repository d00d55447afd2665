# Timeouts by `settle_by` starve all other timeouts

Found by an independent tester (a model), testing what a faulty member can send.

**Symptom.** While one member lets more than 2,000 transfers with `settle_by` time out per chain block, no other reservation times out.

**Cause.** `listOverdueKeys` fills `MaxTimeoutsPerBlock` from the table of `settle_by` first.

**Fix, in version 5.** Let S be the overdue keys of `tableSettleBySlots`, D those of `tableDeadlines`, and H half of `MaxTimeoutsPerBlock`. A chain block takes the first min(|S|, max(H, `MaxTimeoutsPerBlock` - |D|)) keys of S, and then keys of D up to `MaxTimeoutsPerBlock` in total.
That equals version 4 unless both tables together exceed the limit and S has more than H. Each table is in the order of its deadlines, so the size of the reservation pool bounds every delay.

**Rejected.** A limit in the node on its own member's transfers with `settle_by`. It refuses valid payments, and does not bind a faulty node.

**Test.** `TestSettleByTimeoutsLeaveHalfOfABlockToPolicyTimeouts`. The reproducer passes on version 5.
