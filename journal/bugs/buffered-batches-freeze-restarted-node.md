# Bug: buffered-batches-freeze-restarted-node

**Found by** an independent tester (a model), testing faulty producers.

**Symptom.** A faulty producer filled its share of the sequence buffer with 2,170 batches from 16 full blocks. After an honest signer's restart it made them due and withheld its votes. Payments took 17 to 18 s.

**Cause.** A restarted executor lacked the buffered batches, and read a batch's whole block when it became due. Consecutive batches lay in different blocks, so the cache of six blocks always missed: 3 GB of decoding, on the consensus goroutine.

**Fix.** `NewExecutor` reads all buffered batches, with one read per block. Execution reads no block. A failed read stops only an execution that needs the batch, as before.

Keeping all batches of a block at its first read was rejected: the attacker can put each batch in another block, and each competing chain block would read them again.

**Cost.** A start reads the blocks that hold buffered batches, normally none. Under attack that is at most one block per batch, 8,192 at the default capacity, during which the node is not ready.

**Test.** `TestRestartReadsEachBlockOfTheBufferOnceAndExecutionReadsNone`. In the reproducer, payments took up to 0.4 s.
