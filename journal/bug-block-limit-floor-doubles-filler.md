# The block limits stop scaling at high block rates

Found by an independent tester (a model), testing under stress. The reproducer is `block-limit-floor-doubles-filler`. **It is open.**

**Symptom.** At 50 blocks/s, a third of the producers can make every node execute 30,000 operations/s, twice as many as at the default rate.

**Cause.** A block always has room for one full batch, and that floor binds above 25 blocks/s.

**Why it is not fixed.** Such blocks are valid and timely, so the limit is a rule of the ledger. A later protocol version should count a producer's operations and bytes over its blocks
of the last rotation in the block's past. A block above the scaled limit is then valid only while that sum is within the scaled limits plus one batch.

**Expected failure.** `TestKnownIssuesStillShow` runs the script `block-limit-floor-doubles-filler.py` of `internal/lab/knownissues`.
