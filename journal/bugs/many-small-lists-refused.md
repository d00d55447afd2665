# 2,000 concurrent small lists of one token got 429

**Found by** an independent tester (a model), testing the limits on requests. Release 0.4.0 refused none in one run.

**How it showed.** Of 2,000 concurrent lists of 10 transfers, 65 to 578 got a retryable 429 in five runs. 1,000 lists passed.

**Cause.** `decodeBulk` took and charged 128 KiB of buffers before a list waited for its CPU permit, so about 1,280 lists of one token could wait.

**Fix.** It reads the first byte, which waits for the permit, before it takes them. Admitted lists precede new ones in the token's queue, so few hold buffers at once.

**Rejected.** Buffers of the body's length would bypass the pools for the commonest lists.

**Cost.** One more pass through the scheduler for each list.

**Test.** `TestListThatWaitsForItsFirstReadIsChargedOnlyItsLength`.
