# A restore gave paid transfers a second entry

Found by an independent tester (a model), testing with a record of clients' requests.

**Symptom.** With a duplicate window below twice the maximum lifetime, 1,000 paid transfers got an `expired` entry with a `retry_id` after a restore. The retry paid again.

**Cause.** Before the proven epoch, the outbox restored every logged attempt without a look-up, and the router signed it at once with the backup's checkpoint. That batch could execute late, after the window had dropped the ID.
Three other bugs had the same root: the outbox acted on a ledger that was older than its log.

**Fix.** The machine holds everything that it restores. It signs, sends and cancels nothing until the node has been ready, and the machine has applied the commit that the store had at that moment. Each commit on the way resolves the records that it ends.
The release does not wait for the next commit, since an idle network has one only every 2 s: the machine asks for readiness every 50 ms. The router also has [a guard of its own](paid-id-expires-with-short-window.md).

**Rejected.** Refusing such a genesis: existing ledgers have one. One condition per symptom, as the four reports suggested (the proven epoch, the known cutoff, a covering reference): each is implied by "current".

**Cost.** After a restart, pending operations leave only once the node is ready, typically after one or two checkpoints. A node that restarts during a stall sends them when it ends.
Second entries that are already final cannot be removed.

**Test.** `TestPaidAttemptIsNotSentBeforeTheTrustedEpoch`.
