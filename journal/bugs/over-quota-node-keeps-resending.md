# Bug: over-quota-node-keeps-resending

**Symptom.** A node with 30 MB pending and an empty byte quota sent about 10 MB/s to producers that refused it. The router's harness reproduced 9.2 MB/s, against a refill of 0.2 MB/s.

**Cause.** A refusal paused a producer for 5 s, although its bucket needs minutes to cover a message. Each of 50 producers thus got a full message every 5 s.

**Fix.** A quota notice's delay gives the bucket's level. The router extrapolates that at the member's current weight, and sends once it covers the message or one batch of the maximum size.

**Cost.** Up to 512 KiB now wait unused in each bucket. At weight 1, the last of 31 MB enters a block after 266 s, although the refill covers them after 150 s. The guess that
this would cost under 40 s was wrong. Including the first refusals, the node sends four times the bytes that it had pending.

**Test.** `TestRouterOverItsQuotaSendsLittleMoreThanProducersAdmit` requires under 0.4 MB/s in the minute after the first refusals.
