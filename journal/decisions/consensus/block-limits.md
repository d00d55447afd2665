# Block limits

**Status:** Partly replaced by [the base block limit](base-block-limit.md) and [the governed capacity](governed-capacity.md). The mechanism is in force. Protocol version 4 has a lower base, faster growth and a ceiling that follows the capacity.

## Problem

Ten blocks of 4 MiB per second cap the network at 83,300 transfers/s, and it should carry 90,000. But large Byzantine blocks are the
worst attack on latency. And limits per block give 50 producers per second five times the work that nodes are sized for.

## Limits per second

In protocol version 2, a block rate above ten per second divides the bytes, operations and signatures of a block. A lower
rate does not multiply them, because the attack grows with the size of one block. A block keeps room for the bytes and
operations of one batch, so from 50 to 80 blocks per second the totals rise again. It does not keep room for the 2,001
signatures of a batch of exchanges, which would undo the scaling of signatures; a node refuses a client's batch that cannot fit.

## The default size

`lindqvist-lab simulate --scenario byzantine --behaviors large`, in version 2, with two or three seeds. p99 in seconds.

| Block | Cap, transfers/s | 50 nodes, `wan` | 100 nodes, `wan` (limit 4.5) | 100 nodes, `harsh` (limit 7.2) |
|---|---|---|---|---|
| 4 MiB, 10,000 operations | 83,000 | 2.1 | 2.2 | 7.4 |
| 5 MiB, 12,500 | 104,000 | 2.4 | 3.2 | 8.1 |
| 6 MiB, 10,000 | 100,000 | | 9.4 | |
| 6 MiB, 15,000 | 125,000 | 2.4 | 13.7 | 10.3 |

We had nearly chosen 6 MiB from the run with 50 nodes. With 100, latency rises steeply above 5 MiB. The cause was not isolated.

So 5 MiB is the only candidate. Seven nodes with two cores each were offered 90,000/s on `wan` for 30 s. **No run sustained it.**
Other work shared their cores, so the runs do not show where the limit lies.

| Block | Files | The machine's idle time | Final per second | Cores of the busiest node |
|---|---|---|---|---|
| 6 MiB, before admission by queue delay | On disk | Not recorded | 64,000 | 1.75 |
| 5 MiB | On disk | 30% | 61,000 | 1.48 |
| 5 MiB | In memory | 4% | 44,000 | 1.21 |

In each run, 25 to 64% of the tentative transfers were reversed, and 10 to 14% of the sent bytes were resends.

No fixed size serves both goals. On a quiet machine the nodes did reach the cap ([capacity](../../measurements/capacity.md)), and even 6 MiB blocks were often full.

## Limits that follow the demand

In version 2 a block may always use half of `max_block_bytes` and `max_block_operations`: 2 MiB. It may have up to twice the size that
more than half of the producers have reached, within one rotation plus 5 s, in the past of its anchor. The ceiling is twice the parameters:
8 MiB, or 166,000 transfers/s. The signature limit does not grow.

| Option | Verdict |
|---|---|
| More than a third of the producers raise the limit | The Byzantine third would need one large honest block, which one payroll file causes. A majority needs a sixth of the producers besides them. |
| The selected parent's past | Receivers may not have that parent yet. They normally have the anchor, so they can refuse an oversized block before they decode or relay it. |
| Only that refusal, without a validity rule | A small block could cite the oversized one, and every node would fetch it. |
| A window that ends at the anchor's slot | An old anchor from a busy hour would keep its limit. The window ends at the block's own slot. |

The window is at most one merge depth, so pruning and snapshots cannot change a block's validity.

| Base size, one run each | 4 MiB | 2 MiB |
|---|---|---|
| Step from 8,000 to 40,000/s on 12 real nodes: p99 of the worst region, s | 1.18 | 1.45 |
| `payroll` on 7 real nodes: slowest file; the others' p99 | 2.46; 0.92 | 2.30; 1.08 |
| Simulated `split-confirmation-large`, 100 nodes, three seeds: p99; MB/s received | 5.28; 21.8 | 4.98; 13.9 |
| Simulated `large` | 2.21; 4.6 | 3.59; 11.8 |

The last row surprised us. By the received bytes, the 4 MiB blocks hardly reached honest nodes, so that attack had been weaker than
one with 2 MiB, which attackers could always have chosen. Both simulated rows precede the quarantine of late producers.

## What remains

- Each doubling takes half a rotation and one notarization, and our first step test was too mild to show that cost. A step from nothing to 55,000/s on 16 nodes
  refused 57,000 transfers with a base of 2 MiB, 30,000 with 3 MiB and none with 4 MiB. The required step, from 8,000 to 40,000/s, refused none on 25 nodes, with a p99 of 2.03 s.
- A Byzantine producer can still make nodes fetch an invalid block of 8 MiB by citing it.
- Under a real load of 40,000/s, or with members that fill most honest blocks within their quotas, Byzantine blocks may exceed 4 MiB.
- For one window after a change of the producers, the blocks of the former ones also count.
