# A bounced file held back the member's governance actions and acceptances

**Found by** an independent tester (a model), testing the ledger.

**How it showed.** After 29,000 rejected rows, a governance action waited 67 s, and an incoming transfer timed out although its acceptance was sent at once.

**Cause.** The penalty for rejections arrives at the commit and takes the bucket far below its reserve. Producers then refused every batch of the member, and its router kept everything in one queue.

**Fix.** A producer admits a batch of only governance actions and token revocations, or of only decisions, from one of two separate buckets when the quota or the peak rate would refuse it. Each holds 4 MiB and refills at an eighth of the quota's rate. While most producers report a low quota, the router sends such operations first and in batches of their own, and copies them out of mixed batches that were refused. A copy that executes twice is a duplicate.

Capping the penalty at the reserve was rejected: accepted payments can be larger than the reserve, and would use it up first.

**Cost.** A member can exceed its quota's rate by a quarter with such operations. Producers of 0.2.0 still refuse them. Expiry markers are not exempt, since each holds a whole payment.

**Tests.** `TestEmptyQuotaHoldsBackOnlyPayments`, `TestExemptBucketsAreBoundedAndSeparate`. In the reproducer the action waits less than 1 s, and the transfer is final.
