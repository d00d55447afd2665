# 2,000 concurrent small lists of one token get 429 (open)

**Found by** an independent tester (a model), testing the limits on requests. Release 0.4.0 refused none in one run.

**How it showed.** Of 2,000 concurrent lists of 10 transfers, 65 to 578 got a retryable 429 in five runs. 1,000 lists passed.

**Cause.** `decodeBulk` charges 128 KiB of buffers for every list, so about 1,280 lists of one token can wait for a CPU permit. The buffers are real, so a fix must size them by the body's length.

**Test.** It has no expected-failure test yet.
