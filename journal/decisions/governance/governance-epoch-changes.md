# Epoch changes in a running node

**Status:** In force. [Fences and cutoffs](../security/fences.md) now end pending payments after a revocation.

## Problem

Epochs passed in the simulator, where no key changes and every member is in genesis. A real node refused to start a member
admitted later, held one key per purpose, dropped messages of the next epoch, and stopped at a tentative version activation.
All times below come from a shared 32-core machine at load averages of 70 to 180, so small differences mean nothing.

## Finding the peers

A new member needs its index, and its peers' current addresses and identity keys, before it has executed anything.

| Option | Verdict |
|---|---|
| Addresses and keys typed into the configuration | Not built: nothing authenticates them, and a wrong index corrupts the member's own history. |
| Add the certified epochs to the network at the start | Not built: the core would accept certificates of epochs whose first anchor it lacks. |
| A certified *peer epoch* that only selects peers | Chosen. The file is a receipt's chain of transitions, so the verifier already existed. |

In the manual's test, the fifth member joins after every node key in genesis was replaced, and was ready after 1.3 s.

## Rotating keys

Swapping key files at a restart leaves a gap before or after the epoch in which the node cannot connect, vote or pay; with
four signers that spends all fault tolerance. So a node holds both keys, and each epoch selects one. Two traps:

- **Batches in flight.** Producers drop a batch under the old payment key, and the router took that for censorship. Without
  signing again, a simulated rotation left 10 transfers undelivered after a minute, and blamed producers 233 times.
- **A missed rotation.** Peers close the old identity's connections, perhaps before its owner has the certificate. It would
  present the old key forever. A refused dial now tries the node's next key.

A rotation still reconnects the node. On `wan` the worst region's p99 over the following minute was 1.7 s when one of 16
members rotated, 2.7 s for four and 3.8 s for eleven at once, against 1.4 s before. An 80 s run at a higher machine load
gave 5.3 s for the eleven. No transfer was refused.

## Messages of the next epoch: a wrong guess

The guess was that dropping them costs latency. A node now keeps them until it enters the epoch. Six committee changes in
51 s, 16 nodes, 500 transfers/s, seeds 1 to 3, alternating with a build that discards the kept messages:

| Network | Messages | p99, s | Blocks pulled |
|---|---|---|---|
| `wan` | kept | 1.49, 1.55, 1.62 | 27, 23, 25 |
| `wan` | dropped | 1.49, 1.57, 1.49 | 21, 21, 23 |
| `lan` | kept | 0.78, 0.82, 0.96 | 0, 0, 0 |
| `lan` | dropped | 0.75, 0.96, 0.91 | 35, 17, 19 |

Latency does not change. The likely reason is that on `wan` the votes that end an epoch arrive before anything that follows
from them. The queue stays because it removes the pulls where commit times differ by more than the network delay, as on
`lan`. The cause of the pulls on `wan` was not traced.

## Activating a version

Executing past the activating block failed, even tentatively, so nodes exited before the activation was final, and took their
votes with them. Execution now stops at that block while voting goes on. The manual's test fails with the old behavior.

The TLS handshake also named the protocol version, so an upgraded build could not have reached the others before the vote.
It now names a separate wire version. No second version exists, so an upgrade between two real builds is untested.

## Smaller decisions

- **A vote names the full hash.** A proposer can find two changes with one 64-bit prefix in about 2^32 attempts.
- **The node tries an action before sending it,** because an entry records only `FF01` and no reason.
- **Admission grants no role.** The new node cannot connect before it, so it would begin as an absent signer.
- **Found by the test:** a removed member's status reported -1 connected peers, because it subtracted itself.

## Latency during changes

`lindqvist-lab bench --scenario NAME --rate 2000 --accounts 1000000`: 16 nodes on `wan` for 200 s, on one shared and
overloaded machine, with seeds 1 and 2. The history checker found no violation. Transfers at a node that is down or cut off
are [left out](../../../docs/development.md#benchmarks). A committee change takes 4 to 5 s if all members vote at once.

| Scenario | Overall p99 | p99 of the worst phase and region | Limit |
|---|---|---|---|
| `committee-change` | 1.7 s, 1.4 s | 2.0 s, 1.8 s | 12 s |
| `rolling-restart` | 2.4 s, 1.2 s | 3.0 s, 1.7 s | 6 s |
| `key-rotation`, seed 1 | 2.7 s | 3.8 s | 12 s |

The first `rolling-restart` run missed the 3 s limit of its lead-in, with 3.03 s before any restart.
