# The base block limit of version 4

**Status:** In force. The slower `payroll` [did not recur on an idle machine](governed-capacity.md#measurements).

**Problem.** A Byzantine producer can always fill the base limit. In the prototype of acknowledged citations, `echoed-threshold` exceeded 12 s in 3 of 30 seeds at 2 MiB, and in none at 1.4 MiB.

**Options.** A `max_block_bytes` of 2.8 MiB needs no new rule, but lowers the highest limit from 8 to 5.6 MiB, and no existing ledger would get it. Version 4 instead divides
the parameter by three, and lets blocks grow sixfold. The limits on operations are unchanged.

**Simulator,** 50 nodes, 30 s, seeds 9101 to 9104, before acknowledged citations:

| Base limit | `echoed-threshold` on `harsh`, worst 10 s of each seed | `max-size`, p99 |
|---|---|---|
| 2 MiB | 9.6, 14.9, 10.5, 12.8 s | 1.65 s |
| 1.33 MiB | 12.5, 9.8, 10.7, 12.1 s | 1.66 s |

So the limit alone does not keep the 12 s. The `max-size` column proves little: the simulator cuts a block's size to the limit instead of omitting batches.

**Real nodes,** ten of them, 20 s, alternately, on a machine with other load. The simulator has no `payroll`.

| Base limit | `max-size`, p99 | `payroll`, p99 | Slowest payroll file |
|---|---|---|---|
| 2 MiB | 1.57, 5.41, 1.50 s | 1.85, 1.37, 1.19 s | 3.1, 2.7, 3.1 s |
| 1.33 MiB | 1.53, 1.54, 1.38 s | 2.17, 2.41, 1.76 s | 3.3, 4.4, 4.6 s |

**`payroll` got slower in every pair, and twice missed its limits of 2 and 4 s. That is open.** Three more pairs at a load average of 110 missed the limit on the p99 with both sizes,
and decide nothing: files took 12.4, 5.7 and 8.7 s at 2 MiB, and 4.0, 5.1 and 3.7 s at 1.33 MiB.
The likely cause is that a router uses half of a block, now 0.67 instead of 1 MiB. [A patch](base-block-limit-router-room.patch) lets it use the free rest. It is neither tested nor measured.
