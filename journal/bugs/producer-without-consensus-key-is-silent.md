# A producer without its consensus key gave no warning

A lead from a model's review: `ready` might survive a replaced consensus key.

**Symptom.** It does, and rightly: after `update --force` with a key that the node lacks, 12 of 12 transfers through it were final within 0.4 s. A signer warned of the key. A producer that does not sign showed nothing.

**Cause.** Only the voting reported that key.

**Fix.** The status of such a producer has a warning. The node stays `ready`, since it pays.

**Test.** `TestProducerWithoutItsConsensusKeyWarns`.
