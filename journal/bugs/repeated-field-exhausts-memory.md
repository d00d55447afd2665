# A bulk item with many empty charges exhausted a node's memory

**Found by** an independent tester (a model), testing access control.

**Symptom.** 56 open protobuf requests, each with an item of 520,000 empty charges, took a node to 2 GiB.

**Cause.** An item could have 1 MiB, and 2 bytes decode to 64. The decoder kept the item while it waited for the next, without a CPU permit.

**Fix.** `visitItem` serves JSON and protobuf. It refuses an item above the 64 KiB of one operation before decoding it, and clears the item after its visit.
So only a holder of a CPU permit has a decoded item. A limit for each repeated field would need code in both decoders and for each new field.

**Result.** 120 such requests gave 252 MiB.

**Cost.** An item between 64 KiB and 1 MiB gets `request_too_large`, as it did at the single routes.

**Test.** `TestOversizedItemIsRefusedBeforeItIsDecoded`.
