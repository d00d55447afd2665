# Release 0.3.0 under attack in the simulator

**Status:** A measurement of commit 4099572. It was the baseline for [the choice of a liveness design](../decisions/consensus/liveness-choice.md).

Measured with `lindqvist-lab simulate --network harsh --duration 40s`, at 8,000 transfers/s, on seeds 7001 to 7004. Every node is a
producer and a signer, a third are faulty, and the onset is included. Cells are seconds: **p50 / p99 / p99 of the worst 10 s (worst seed)**.
The first three are means over the seeds. Bold exceeds 12 s.

| Case | 20 nodes, no loss | 20 nodes, 1% loss | 50 nodes, no loss | 50 nodes, 1% loss |
|---|---|---|---|---|
| healthy | 1.6 / 2.1 / 2.2 (2.4) | 3.7 / 5.1 / 5.3 (5.4) | 1.6 / 2.1 / 2.1 (2.1) | 4.4 / 6.2 / 6.5 (6.6) |
| `crash` | 1.7 / 2.5 / 2.9 (3.5) | 4.3 / 6.6 / 7.2 (7.8) | 1.7 / 3.0 / 3.0 (3.3) | 5.2 / 7.2 / 7.4 (7.9) |
| `mixed` | 1.7 / 3.1 / 3.5 (4.6) | 4.3 / 8.2 / 8.8 (11.1) | 2.5 / 5.2 / 6.1 (8.8) | 5.1 / 7.5 / 8.8 (10.0) |
| `large` | 1.8 / 5.2 / 5.3 (6.3) | 4.4 / 8.5 / 8.5 (10.2) | 3.1 / 7.3 / 8.0 (8.6) | 5.5 / 7.9 / 8.4 (9.4) |
| `boundary` | 1.8 / 5.3 / 5.5 (6.4) | 4.4 / 8.6 / 9.1 (11.1) | 4.1 / 7.3 / 7.9 (9.0) | 6.0 / 9.1 / 9.7 (10.7) |
| `boundary-listed` | 1.8 / 5.1 / 5.5 (5.9) | 4.4 / 8.3 / 9.2 (**12.1**) | 4.2 / 7.3 / 8.0 (8.4) | 6.2 / 9.7 / 10.2 (11.2) |
| `boundary-echoed` | 1.8 / 4.7 / 4.9 (6.2) | 4.3 / 7.6 / 8.4 (9.0) | 4.3 / 9.5 / 10.2 (**12.2**) | 6.7 / 10.5 / 11.5 (**13.2**) |
| `evasive-large` | 1.7 / 3.9 / 4.3 (5.0) | 4.5 / 9.9 / 10.4 (**12.6**) | 3.8 / 6.9 / 7.8 (8.1) | 5.6 / 8.8 / 9.4 (10.8) |
| `unreported-large` | 1.8 / 4.0 / 4.3 (5.3) | 4.3 / 7.7 / 8.9 (9.9) | 4.0 / 7.0 / 7.5 (8.6) | 6.1 / 9.4 / 9.9 (10.5) |
| `false-inventory-large` | 1.8 / 5.5 / 6.0 (7.2) | 4.5 / 8.8 / 9.9 (10.8) | 4.1 / 7.8 / 8.9 (11.1) | 6.0 / 9.1 / 9.6 (10.1) |
| `false-region-large` | 2.1 / 6.4 / 6.7 (7.1) | 4.2 / 7.7 / 8.3 (9.2) | 4.1 / 7.7 / 8.2 (9.2) | 5.5 / 8.8 / 10.0 (10.6) |
| `false-region-voting-large` | 5.2 / 9.3 / 10.6 (11.3) | 6.6 / 10.1 / 11.1 (11.8) | 5.1 / 9.6 / 10.4 (**12.2**) | 6.1 / 9.8 / 11.0 (**13.8**) |
| `timely-unmerged` | 1.8 / 2.8 / 3.0 (3.3) | 4.3 / 6.4 / 6.9 (7.3) | 1.9 / 3.3 / 3.6 (4.0) | 5.5 / 8.3 / 8.7 (9.3) |
| `flip-late` | 1.7 / 3.3 / 3.7 (4.4) | 4.2 / 6.8 / 7.6 (8.2) | 3.3 / 6.0 / 6.5 (8.4) | 5.8 / 8.4 / 8.8 (9.3) |
| Mean of the 11 attacks | 2.1 / 5.1 / 5.4 | 4.6 / 8.2 / 8.9 | 3.8 / 7.3 / 7.9 | 5.9 / 9.1 / 9.8 |

No transfer was refused.

- **Loss alone** adds 3.1 s (20 nodes) and 4.4 s (50 nodes) to a healthy network's worst 10 s. That includes the modes that loss switches on.
- **Under attack,** removing the loss gains 3.5 s at 20 nodes, but only 1.9 s at 50. Two attacks exceed 12 s at 50 nodes without any loss, so a better transport alone does not close the gap.
- Without loss, 20 nodes have about half the median of 50 under most attacks. Reasoned: they quarantine the attackers, while 50 nodes coordinate, and coordination uses the timeouts for packet loss.
