# Block limits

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

The default stays 4 MiB until such nodes reach its cap, since a larger block costs latency under attack.
A network with larger machines can vote for 5 MiB and 12,500 operations.
