# A backlog over the byte quota drains slower than the quota refills (open)

**Found by** a measurement of [an earlier fix](over-quota-node-keeps-resending.md).

**Symptom.** At quota weight 1, the refill covers 31 MB after 100 s, and the last of them enters a block after 175 s.

**Cause.** Each of 50 producers has its own bucket, and a router waits until one covers a whole message, up to 512 KiB. So up to 25 MB of quota lie unused.

**Why it is open.** A lower threshold sends messages that producers mostly refuse. Splitting a refused message into its batches would help, and was not tried. The member is over its quota, so the 12 s do not apply.

**Test.** `TestBacklogOverTheQuotaStillDrainsSlowerThanItsRefill` expects the failure.
