# In a stall of version 3, a listing names some transfers only in `undetermined` (open)

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**Cause.** On version 3, a transfer that lacked funds can be retried under its ID at another node, so a stalled node cannot know its status.

**Why it stays.** Every row would state a status that may be false, and [refusing the page](listing-fails-in-stall.md) hid all older transfers. The page names each such transfer, and is marked as not current. From version 4 on, a rejection is permanent, and the case does not arise.

**No row can be right.** The stalled node has the same data whether or not another node has paid a retry, and version 3, which permits that retry, is frozen. A row must equal its look-up, which is a 503.
The three other responses were tried or rejected in [the earlier fix](listing-fails-in-stall.md): a 503 for the page, `rejected` and `pending`. A new status would be a row that released programs do not know.

**Tests.** `TestKnownIssuesOfTheAPIStillShow` shows it.
