# Bug: network-change-is-slow

**Found by** an independent tester (a model), testing real TCP and the core.

**Fixed** in the simulator. [One entry](crashed-third-with-real-loss.md) has the figures and causes of the step in the delay and of the healed split, and [another](../reviews/core-leads.md) those of the node with one link.

## With datagrams

10 nodes at 1,000/s on two cores, with `bench --packets` and a `degrade` of all nodes by `delay_ms` 700. One run each.

| Build | Median rate of a path afterwards, Mbit/s | p99; slowest, s |
|---|---|---|
| Datagrams | 35 | 8.7 in the worst 10 s; 9.6 |
| A constant delay of an idle path counts as its route after 3 s | 200 | 12.3; 13.8 |
| Near paths whose round trip exceeds 300 ms use datagrams too; with shard repair | 200 | 8.7; 12.5 |

The rates were thus not the cause at this load. From 8 s after the step on, the median message is under 10 ms later than its path, but a block takes 4 to 6 s to become final.
Before that, batches miss their slots, because a round trip is the minimum of six probes. After a split on `harsh`, the connections and the first checkpoint took 2.4 s, and a new block was final after 4.0 s.

## A producer with one link

One of 30 producers on `harsh` kept a single link, and its slowest transfer took 17 to 19 s. Its router sent batches to its own blocks, which reached too few signers to be cited.
It noticed that late, because it got all blocks by requests, which had raised its timeouts to their maximum of 5 s.

A producer that is connected to at most a third of the signers now uses the other producers. That alone fixed the p99, but left the slowest transfer at 14 to 20 s.
It therefore also resends at once what waits for its own blocks or for a lost link. The slowest transfer then takes 8.9 to 11.1 s.

**Cost.** In a small part of a partition, the batches of a producer's last blocks are sent twice.

## Tests

`TestProducerWithOneLinkKeepsThePromisedLatency`, and `TestStepOfEveryDelayKeepsThePromisedLatency`, whose slowest transfers take 8.3 to 10.6 s after a step of 700 ms.
That step takes every delay far beyond the conditions of the 12 s.
