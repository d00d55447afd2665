# After a failover, a later row takes the funds of one beyond the node's share (open)

**Found by** an independent tester (a model), testing the clients and connectors.

**Symptom.** The primary acknowledged rows of 900 and 200 from an account with 1,000, and failed before it had sent them. The secondary had 500 left of its share of the daily limit, so the rerun there was refused the 900 and paid the 200.
The primary returned, and the 900 was rejected with `AM04`. Nothing is lost or paid twice, and the command reports that row as `unknown` meanwhile.

**Cause.** That of [approval-limit-reorders-file](approval-limit-reorders-file.md): only `approval_required` postpones later rows. The command asks the other nodes about a refused row only after it has sent the rest.

**Open.** No code was tried. If every `limit_exceeded` postponed the later rows, one row above a limit would block its file for good. The node would have to ask the member's other nodes for the ID before it refuses, and the failed one cannot respond.

**Test.** `TestRowBeyondANodesShareStillPostponesNoLaterRow` expects the failure.
