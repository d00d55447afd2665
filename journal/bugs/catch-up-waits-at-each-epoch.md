# After a pause or a partition, catch-up waited 2 s at each missed epoch

**Found by** an independent tester (a model), testing a record of clients against the promises.

**Symptom.** A node that had missed 16 epochs entered one every 2 s, and its next transfer took 30 s.

**Cause.** A history request stops at an epoch's end. The node then cannot verify live certificates, so it sees no lag, and its last commit made it wait the regular 2 s before the next request.

**Fix.** If the committed checkpoint ends an epoch, and was over 2 s old when the node finalized it, the node asks at once.

**Cost.** One needless request after an epoch that took over 2 s to finalize.

**Test.** `TestCutOffNodeDoesNotWaitAtEachMissedEpoch`: after ten missed epochs, the slowest transfer took 20.3 s, and now takes 0.9 s.
