# Chosen account names fill one shard (open)

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** The shard of a name is public, so one copy under the table's lock can hold every account of the colluders. The time of that copy is not measured.

**Why it is open.** Every node must have the same records in a shard, so a secret key needs a second level within the shard. No code was tried.

**Test.** `TestChosenNamesStillFillOneShard` expects the failure.
