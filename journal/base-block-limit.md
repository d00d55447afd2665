# The base block limit of version 4

**Problem.** A Byzantine producer can always fill the base limit. In the prototype of acknowledged citations, `echoed-threshold` exceeded 12 s in 3 of 30 seeds at 2 MiB, and in none at 1.4 MiB.

**Options.** A `max_block_bytes` of 2.8 MiB needs no new rule, but lowers the highest limit from 8 to 5.6 MiB, and no existing ledger would get it. Version 4 instead divides
the parameter by three, and lets blocks grow sixfold. The limits on operations are unchanged.

**Simulator,** 50 nodes, 30 s, seeds 9101 to 9104, before acknowledged citations:

| Base limit | `echoed-threshold` on `harsh`, worst 10 s of each seed | `max-size`, p99 |
|---|---|---|
| 2 MiB | 9.6, 14.9, 10.5, 12.8 s | 1.65 s |
| 1.33 MiB | 12.5, 9.8, 10.7, 12.1 s | 1.66 s |

So the limit alone does not keep the 12 s. The `max-size` column proves little: the simulator cuts a block's size to the limit instead of omitting batches.
