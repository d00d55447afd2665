# Bug: restarted-node-forgets-retry

**Found by** an independent tester (a model), testing a record of clients' requests. It is a case that the fix of
[unpaid-report-after-retry](unpaid-report-after-retry.md) missed.

**Symptom.** The primary acknowledged a retry and went down. The secondary gave 503 for the ID, then restarted or was promoted, and gave `rejected`.
The retry paid when the primary returned.

**Cause.** A node confirmed an announcement that it held only in memory, and the other node took that as the reason to acknowledge at once.

**Fix.** A node stores new announcements beside its expiries before it confirms them, on a goroutine of its own, so that a slow disk blocks no connection.
A node that is new, restored or has lost its outbox cannot know what was announced before. It gives 503 for an expiry or a lack of funds
from before that moment, until each other node of the member has repeated its pending announcements, or the maximum lifetime has passed.

**Rejected.** The second rule alone, after every start, needs no storage. It would withhold old outcomes for an hour after a plain restart, although the node can know them.

**Cost.** A write with a retry also waits for one fsync at the member's other nodes. The new keys in `outbox/expiries/` belong to disk format 3.
The first version flushed a table and deleted a range in each write: 4,000 single retries cost the other node 223 MB of writes and 22 s of CPU. With only the log
synced, and one deletion per minute, they cost 20 MB and 4 s (one run each). Damage to the end of that log now passes for a torn write.

**Limit.** A repeat holds 1,024 announcements, so a node that lost its disk learns a larger backlog over several of them. A machine image that is
rolled back loses announcements unnoticed, as it does its own outbox.

**Tests.** `TestConfirmedAnnouncementSurvivesAPowerLoss` and `TestNodeThatLostItsAnnouncementsWaitsForTheOtherNodeOrTheLifetime` failed without the fix.
The reproducer prints OK, also with `--expired`, with `--promote`, and with a wiped disk in place of the restart.
