# Bug: network-change-is-slow

**Found by** an independent tester (a model), testing real TCP and the core.

**Open.** [One entry](crashed-third-with-real-loss.md) has the figures and causes of the step in the delay and of the healed split, and [another](../reviews/core-leads.md) those of the node with one link.

## With datagrams

10 nodes at 1,000/s on two cores, with `bench --packets` and a `degrade` of all nodes by `delay_ms` 700. One run each.

| Build | Median rate of a path afterwards, Mbit/s | p99; slowest, s |
|---|---|---|
| Datagrams | 35 | 8.7 in the worst 10 s; 9.6 |
| A constant delay of an idle path counts as its route after 3 s | 200 | 12.3; 13.8 |
| Near paths whose round trip exceeds 300 ms use datagrams too; with shard repair | 200 | 8.7; 12.5 |

The rates were thus not the cause at this load. From 8 s after the step on, the median message is under 10 ms later than its path, but a block takes 4 to 6 s to become final.
Before that, batches miss their slots, because a round trip is the minimum of six probes. After a split on `harsh`, the connections and the first checkpoint took 2.4 s, and a new block was final after 4.0 s.

## Test

`TestKnownIssuesStillShow/network-change-is-slow` leaves one of 30 producers on `harsh` a single link. Its slowest transfer took 17.4, 18.9 and 17.9 s in three seeds, which is more than the
14.6 s of [the first measurement](../reviews/core-leads.md), with another peer and load. The step in the delay stays just below the limit in the simulator: 9.8 to 11.9 s in six runs of 10 and 16 nodes. So it has no test.
