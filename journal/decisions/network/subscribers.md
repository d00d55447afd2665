# Subscribers

**Status:** In force.

## Problem

A member on 20 Mbit/s waited 48 s at the median at 8,000 transfers/s, and refused 29% of its transfers. The broadcast gave every node 1.7 to 1.9 bytes per payload byte, and took
as much from its uplink. Four fifths of the payload are memos that it cannot decrypt. [Detached memos](../ledger/detached-memos.md) made it possible to execute a block without them.

## Decision

From protocol version 4 on, a node without a role takes filtered blocks and certificates from one holder. [The manual](../../../docs/consensus.md#subscribers) has the rules.

| Question | Choice | Rejected |
|---|---|---|
| Who subscribes? | Every node without a role. That is a function of the epoch, so all nodes agree on it. | A switch per node ([patch](subscribers-switch.patch)). Peers then learn it from the handshake, their views differ, and the broadcast needs two codings and two relay sets per region. A node that lost its role also kept whole blocks until its next start. |
| How do certificates arrive? | From the source, with notices from two other holders. | From one of each view's five forwarders, by the subscriber's index. It needs no state, but a Byzantine third would withhold a third of the finalizations for ever: four in a row at the p99, or 0.8 s (calculated). |
| When is a block a miss? | When it is in the DAG, and the source has still not sent it one timeout later. | As soon as it is in the DAG. A certificate can overtake the block on a slow link, and the fetcher then wins the race. In the first run, five subscribers replaced three honest sources in 38 s. |
| One score per source? | One for blocks, and one for finalizations. | A common one. Ten timely blocks per second would pay for every withheld finalization. |
| Which blocks are sampled? | Filtered ones of more than 16 batches. | All. A whole block would then need a mark on disk that says whether it was verified, for a later role. A small ledger would also lose `tentative` in a stall, to save 5 ms of CPU per second. |
| What is `tentative` before a notarization? | The chain up to the first sampled block. | The member's own entries, which are verified. Their outcomes depend on unverified ones, as do all tentative balances. |

## Measurements

```sh
lindqvist-lab bench --packets --scenario steady --nodes 25 --signers 15 --producers 15 --accounts 100000 --submit client --link-mbit 1000 --plain-link-mbit 20 --duration 20s
```

The runs are on an otherwise idle machine of 32 cores, with `history.archive = "all"`. Each cell has the p99 in seconds at the ten plain members, as debtor/creditor, for three runs. The first two rows alternated.

| | `steady`, limit 1.2 | `max-size`, limit 2.5 |
|---|---|---|
| Subscriptions | 1.13/1.11, 2.96/2.88, 1.75/1.67 | 14.0/13.4, 5.4/5.2, 7.0/6.5 |
| And requests wait for the transit of four blocks | 2.53/2.48, 2.46/2.26, 2.64/2.52 | 1.86/2.19, 1.77/2.06, 1.85/2.01 |
| And the archive is paced by the link's rate | 1.06/1.12, 1.04/1.06, 1.04/1.14 | 1.73/1.90, 1.61/2.13, 1.98/2.18 |

- **The transit time.** A certificate overtook its block, the fetcher requested that block, and the copy lengthened the queue: 161 to 260 MB of pulled blocks in `max-size`, and at most 2 MB afterwards.
  It made `steady` no better, and perhaps worse, while the archive filled the link.
- **The archive.** It waited while the round trip to its source was high, but that is the minimum of six probes, and one page in flight leaves gaps. It now takes a sixth of a slow link, in pages of 20 ms.
  `"all"` needs 37 Mbit/s at this rate, so such a node's archive falls behind until the peak ends.
- In the last row, the p99 of the worst region in `steady`, which includes the holders' members, was 1.23, 1.07 and 1.25 s. Two of those miss the limit.
- **A large member does not fit.** The first runs put the largest member, a party to 3,200 transfers/s, on 20 Mbit/s. Its own memos take 12 Mbit/s beside the cores, and it fell 30 s behind. `--plain-link-mbit` now gives
  those members the smallest shares, each about 2%. Omitting the envelopes that a node has sent itself would halve that, but its other nodes and a restored one lack them.

| Bytes that the median plain member receives per payload byte | Limit | Measured |
|---|---|---|
| `steady`, before the archive existed (20 nodes, one run) | | 0.19 |
| `steady`; `max-size`, on 20 Mbit/s, where the archive lags | | 0.25; 0.09 |
| 25,000/s on `lan`, where it keeps up, for 21 s | 1.35 | 1.09 |

These networks are too small for a share, so [the archive's runs](../storage/archive.md#measurements) have the figure for `"share"`.

**The CPU limit is missed.** It is 0.4 of release 0.3.0. These are µs per transfer at a plain member that is no party, with
`bench --network lan --nodes 6 --signers 4 --producers 4 --parties 5 --rate 25000 --accounts 1000000 --submit bulk`.

| | Release 0.3.0 | Subscriber | Ratio |
|---|---|---|---|
| Before the archive existed, one pair on a loaded machine | 6.2 | 5.8 | 0.92 |
| With `"all"`, three alternating pairs | 6.7, 5.3, 4.9 | 10.1, 8.6, 9.4 | 1.5 to 1.9 |

In a profile of the first, execution took 42%, the commit 21%, the ID index's runs 10%, and receiving, decoding and verifying blocks 13%. So delivery is no longer the cost, and 0.4 needs an executor
of half the cost. The archive's `"all"` receives, hashes and stores every entry a second time. We had expected much from the sample of signatures, but six nodes have few batches per block and four signers,
so neither it nor the single copy of each certificate shows here. Both need a run with hundreds of members.

## The core has no size limit

The design limited a block's core to a quarter of its bytes. We decided against any such rule, for three reasons.

1. It does not reach its aim. Even that limit lets a Byzantine third add 14 Mbit/s to the honest 8, which is more than 20. The limit that spares ordinary transfers ([patch](../ledger/detached-memos-core-limit.patch)) leaves 34.
2. The lower base block limit already gives nearly that: 37 Mbit/s (calculated). Both fit a link of 50 Mbit/s, and neither fits one of 20.
3. It slows every signing client of release 0.3.0, whose memos are not detachable: a file of 20,000 took 5.0 s instead of 1.0.

The attack costs a subscriber on a slower link only time, and names its producers in `unpositioned_bytes`.

## A new role replaces the replica

The DAG cannot remove a block, so a node that gains a role needs a new consensus core. At first it reopened all components, including its API. In `committee-change` with 10 nodes at 500 transfers/s,
the restarts coincided with 350 refusals as `syncing` or unreachable, part of which follow the scenario's partition. A refusal counts as an infinite latency, so the scenario missed its limit.

| Option | Against it |
|---|---|
| Replace the filtered blocks in the background | Votes, acknowledgments and citations would each have to treat a descendant of one as absent. |
| Keep the API's socket open, and hold requests during the restart | The requests that wait for finality still fail, since nothing can finalize them while the node drains. |
| **Replace only the replica** | Chosen. The stores, the connections, the outbox and the API keep running. |

The new replica starts from the stored state, as before. It has its own queues and timers, so no filtered block of the old one reaches it, and the block store forgets its cached blocks.
It is `ready` at once if the old one was, because that one has just committed the last checkpoint.

The first version discarded the old replica's deferred frames, which are the new epoch's first votes. `TestVotesOfTheNextEpochAreDeferred` found that. The restart had lost them too, but the checker exempts a process that has stopped.
The new replica now replays them.

In one run of the same scenario on three shared cores, the five replacements took 7 to 55 ms, and every phase met its limit, with a p99 of 1.2 to 2.0 s. The promotion of a secondary node still reopens everything, because it changes the node's index.

### An independent test of the replacement

Seven runs of 7 to 9 real nodes gave and took roles under load, three of them with the race detector. All nodes pruned and were on `"share"`. Clients waited for finality and followed event streams.

| Scenario | Count |
|---|---|
| Two subscribers gain and lose roles, one of them with a secondary node | 123 replacements |
| Among those: a pause of 8 s during the switch, a lost disk, or a return to an image from before the gain, with and without the tokens directory | 26 cycles |
| The whole committee changes, and new signers are killed between the epoch's start and the end of the replacement | 33 kills |

None of 352,127 transfers was lost or doubled, and no event was missing. No node had evidence of a double vote, and the detector reported no race. In the five runs that compared them, no request was refused or took over 8 s,
and no stream ended, except at a node within seconds of its own fault. Goroutines stayed between 80 and 92, and open files between 56 and 77 as on a node that kept its roles.

We suspected that rereading the vote log would forget the flag of a copied log, but that flag is a stored record. One more run ended at the limit of 32 configuration checks, before its final comparison.
At about 1,700 transfers/s, one receipt failed `--expect memo`, because the node had exceeded the documented 500 provable memos per second.

## What a subscriber cannot serve

A subscriber's blocks lack the memos of whoever asks, so only the holders of an epoch can serve its replay. Three things follow.

- The fetcher asks the holders of the epoch that it executes, not those of the latest one. After eight failures, every second request goes to any node, because a promotion gives a holder's machine the index of a secondary node.
- A signer's snapshot offer claims all history that it has not pruned, although it may have been a subscriber then. A node whose former holders were all gone would have waited for ever.
  It now takes a snapshot after 60 s without progress while the signers attest a later one.
- A node that keeps all history no longer waits 5 minutes for a subscriber that claims it.

## What the fault tests found

**A saturated holder doubled its subscribers' latency.** The first server forwarded a block once it was in the DAG. In `TestOverloadIsRefusedAtItsSource`, a block then waited for the
holder's execution and again for the subscriber's. The server now forwards a verified broadcast block as soon as it has forwarded the parents, without waiting for consensus, and likewise
a verified certificate. Only one block per turn and none with an invented parent goes that way.

| p99 in seconds, seeds 0 to 3, all nodes slow | |
|---|---|
| Broadcast to all | 3.9, 4.4, 3.8, 4.5 |
| Forwarded from the DAG | 7.6, 5.1, 5.1, 12.7 |
| Forwarded on reception | 3.7, 3.6, 3.4, 4.3 |

**The plain members had hidden an attack.** In `TestCitedOversizedBlocksDelayNoTransferBeyondTheLimit`, Byzantine producers cite invalid blocks of 8 MiB, and respond to each request with one.
The test passed only because 15 plain members took three fifths of the attackers' uplinks. Subscribers do not fetch on a producer's word, so the ten honest holders got all of it.

| Slowest transfer in seconds, per seed | |
|---|---|
| Before, with the plain members | 10.0, 10.5, 9.1, 10.0 |
| Before, without them | 26.7, 31.6 |
| Subscribers | 31 to 38 in four seeds; four others did not recover in time |
| And a block is invalid as soon as any parent is (wrong guess, removed) | 39.5, 40.5, 39.8, 28.6 |
| Instead, no request for a producer that has cited an invalid block | 12.3, 11.3, 19.7, 13.0 |
| And a limit per peer on bodies beyond the plausible size | 3.5, 3.9, 4.0, 3.1, 5.5, 3.2, 3.5, 3.1 |

The guess was that the nodes walk through all 120 parents. The cost was in the first seconds instead: every poll of a Byzantine peer returned a body that took 0.2 s to verify and store.
On `harsh`, where one seed in 50 had exceeded 12 s, twelve seeds took 3.8 to 5.9 s. Cited blocks with an unknown anchor are never found invalid, so only the limit applies to them. That variant is not tested.

`TestManyCitedEquivocationsDelayNoTransferBeyondTheLimit` had the same cause, and took 12.8 s. Its blocks are valid, but no honest block has three large ones of one turn as parents. With the same
penalty for that, three seeds took 3.7, 3.0 and 3.8 s.

**A resend could start an overload.** A router estimates the network's backlog from its own, and counted batches that had only met a slow producer. `TestSaturatedThirdCausesNoRefusalElsewhere` failed with 1 of 20
seeds before subscribers, and with 3 after, among them its own. The trace showed timely blocks at the subscriber, and an estimate of twice the visible backlog.

| The backlog that starts an overload | Seeds of 20 with a false refusal | p99 of a real overload, four seeds |
|---|---|---|
| Extrapolated from all own operations | 3 | 3.7, 3.6, 3.4, 4.3 |
| Only the visible one | 0 | 5.4, 8.3, 7.0, 8.6 |
| At most 1.5 times the visible one | 1 | 5.3, 4.6, 4.2, 6.0 |
| Extrapolated without the resent operations | 1 | 5.9, 3.6, 3.7, 4.6; 6.1 with fast senders |
| The same, only while producers report no queue | 1 | 3.7, 3.6, 3.4, 4.3; 7.3 with fast senders |
| The same, only while finality keeps up (chosen) | 2 | 4.4, 3.6, 3.4, 4.6; 4.4 with fast senders |

The gain is within the noise of 20 seeds. That test offers 89% of the capacity that nodes assume, so it stays close to its limit.

## Tests that assumed that every node is a holder

`TestPlainMemberPullsWhatIsNotForwarded` required a finalization every 3 s from a node that gets no certificate, although such a node asks only after 3.6 s. It passed because its filter let some
forwarded notarizations through: on the unchanged code it failed with 15 of 20 other seeds. It now lets none through, runs ten seeds, and allows 2 s and 4 s for its two cases.
