# In a stall of version 3, a listing names some transfers only in `undetermined` (open)

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**Cause.** On version 3, a transfer that lacked funds can be retried under its ID at another node, so a stalled node cannot know its status.

**Why it stays.** Every row would state a status that may be false, and [refusing the page](listing-fails-in-stall.md) hid all older transfers. The page names each such transfer, and is marked as not current. From version 4 on, a rejection is permanent, and the case does not arise.

**Tests.** `TestKnownIssuesOfTheAPIStillShow` shows it.
