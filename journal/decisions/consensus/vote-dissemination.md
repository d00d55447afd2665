# Vote dissemination

**Status:** In force. The figures are of version 1's views, which [slot votes](slot-votes.md) replaced.

Every signer sent two votes per view to every signer, at nearly 5 views per second. The simulator counted 193 finality
messages per signer and view with 100 signers, and 750 with 400. At the 65 µs that a small message costs on the target
machines, sending alone is 6% and 24% of a signer's one core, before receiving and verifying.

We now send votes to regional relays from 60 signers on, and verify votes in batches at every size.

## Where to aggregate

| Option | Messages per signer and round | Added delay | Result |
|---|---|---|---|
| Direct | n - 1 | None | Built: `direct` |
| Relays in the voter's region send bundles to all signers | 3, and 15 bundles per flush | A local hop, and the wait for a bundle | Not built |
| Those relays send bundles to the other relays only | 3, and about 3 certificates | Two local hops, and the wait | Not built |
| Each vote goes to 3 relays in every region, which send the certificate | 15, and about 3 certificates | A local hop | Built: `regional` |

I started with bundles and dropped them on paper. A relay cannot know when its region is complete. With a third down
every remaining vote is needed, so it must wait for a timer or flush repeatedly. A relay at the destination needs no
timer, because a quorum is complete by definition. The certificate forwarders already were such relays: 3 live signers
per region, rotating with the view. So `voterelay` only narrows the recipients of a vote, and safety does not involve it.

Three things remained:

- **All relays of a region may be silent.** With a third faulty, that hits some region in about one view of six. A
  signer asks one relay of each region for the certificate after 1.5Δ, and sends its vote to everyone after 3Δ.
- **Other signers no longer see a split**, and would skip only at the timeout. A relay that sees one sends the votes to
  its region. The recipients count them as usual, so a lying relay can do no more than lying voters can.
- **Skip votes, tie-break votes, retransmissions and votes that cite a nomination stay direct.** They follow a failure,
  which the relays may have caused. Citations are also unsigned, so they cannot be relayed.

## Simulator

`go test ./internal/lab/simulator -run '^$' -bench Dissemination -benchtime 3x`. All members are signers, 50 are
producers, and 1% of the messages are late. CPU time is not simulated, which favors `direct`. Latency covers the fault and
its onset. Costs are per honest signer and view, and include 10 healthy seconds. With 100 signers, three seeds of 60 s
are pooled. With 400 it is one seed of 15 s (three for the last row), because one `direct` run takes minutes and 16 GB.
"Silent" signers stay connected, and so are chosen as relays.

| Signers, network, fault | Mode | p50, s | p99, s | Messages | KB | Signature checks | Fallbacks per 100 views |
|---|---|---|---|---|---|---|---|
| 100, `wan`, healthy | direct | 0.91 | 1.28 | 193 | 68 | 132 | |
| | regional | 0.93 | 1.30 | 39 | 45 | 133 | 0.001 |
| 100, `wan`, third crashed | direct | 1.30 | 2.02 | 125 | 66 | 141 | |
| | regional | 1.34 | 2.14 | 46 | 54 | 136 | 2.3 |
| 100, `wan`, third silent | direct | 1.43 | 3.13 | 125 | 52 | 158 | |
| | regional | 1.42 | 2.85 | 55 | 42 | 150 | 2.7 |
| 100, `wan`, mixed lies | direct | 1.37 | 3.67 | 182 | 71 | 172 | |
| | regional | 1.42 | 3.18 | 78 | 53 | 160 | 1.7 |
| 100, `harsh`, healthy | direct | 2.50 | 3.79 | 227 | 80 | 163 | |
| | regional | 2.52 | 4.07 | 140 | 67 | 167 | 1.1 |
| 100, `harsh`, third crashed | direct | 2.68 | 4.34 | 162 | 75 | 183 | |
| | regional | 2.69 | 4.77 | 109 | 71 | 184 | 1.8 |
| 400, `wan`, healthy | direct | 0.92 | 1.29 | 750 | 228 | 527 | |
| | regional | 0.95 | 1.40 | 42 | 123 | 528 | 0.006 |
| 400, `wan`, third crashed | direct | 1.66 | 2.85 | 583 | 213 | 658 | |
| | regional | 1.57 | 2.55 | 57 | 150 | 531 | 3.2 |
| 400, `wan`, third silent | regional | 1.80 | 2.49 | 55 | 131 | 532 | 4.3 |

Relays cost about 25 ms of p50, a local hop for each of the two rounds. Under faults, p99 depends on one or two failed
views per run, so its differences in either direction are within the noise. On `harsh` most views are tie-break views,
whose notarize votes are direct, so relays save much less there. The same would hold for 400 signers under attack.

### The fallback's timing

These runs (100 signers, `wan`, three seeds) preceded the rule that skips early beside unreachable signers.

| Request after | Vote to all after | Crashed: p50, p99, messages | Silent: p50, p99, messages |
|---|---|---|---|
| 3Δ | 3Δ | 1.36, 2.89, 43 | 1.52, 3.26, 38 |
| 1.5Δ (chosen) | 3Δ | 1.37, 3.01, 45 | 1.42, 3.12, 35 |
| Δ | 3Δ | 1.35, 2.85, 49 | 1.43, 3.31, 41 |
| Direct | | 1.34, 2.28, 126 | 1.41, 3.18, 107 |

I expected the earlier request to shorten the tail after a crash, and it did not. It did remove the cost of silent
relays at the median. The gap in p99 after a crash shrank from 0.7 s to 0.1 s with that later rule. I did not build a
period of direct voting after a fallback: an overloaded signer would time out, send more, and stay overloaded.

## Signature checks

The filter already dropped votes after a quorum and reused verified certificates, and keys were cached. A view thus cost
the minimum of two quorums, but 116 of its 132 checks ran alone, each followed by a step of the core. `votefilter.Batcher`
holds votes until they could complete a quorum, the first disagreement appears, or 250 ms pass. Then 0.08 checks per view
run alone, and latency is unchanged (p50 0.909 s both ways, p99 1.286 s before and 1.277 s after).

| CPU per round, ms (`-bench Round`, three runs, user time) | One by one | Batched |
|---|---|---|
| 100 signers | 2.2 to 2.6 | 1.2 to 1.5 |
| 400 signers | 9.0 to 10.7 | 3.7 to 4.6 |

My first version never held a vote with a citation, which left 81 single checks per view on `harsh`. Holding them too
left 28, at the same latency; the tables above precede that. One invalid signature makes a batch slower than single
checks, so its sender's votes are never held again. Known certificates no longer count toward a peer's signature limit,
and an obsolete vote no longer wakes the core.

## Real processes

`GOMAXPROCS=1 lindqvist-lab bench --nodes 60 --producers 50 --accounts 20000 --rate 100 --duration 20s
--vote-dissemination MODE`, seeds 1 to 3, alternately. The 20 cores were shared, at a load average of 100 to 185, so the
latencies say little. Three of the nine runs missed a limit, one in each row. None had a violation.

| Mode | The whole node's CPU per view, ms | All messages per view | p50, s | p99, s |
|---|---|---|---|---|
| Direct, unbatched | 26, 25, 25 | 104, 103, 108 | 1.49, 1.88, 1.74 | 2.30, 3.16, 2.91 |
| Direct | 23, 22, 21 | 104, 103, 104 | 1.58, 1.67, 1.51 | 2.76, 2.87, 2.28 |
| Regional | 22, 18, 17 | 52, 44, 44 | 2.40, 1.30, 1.23 | 4.48, 2.11, 2.08 |

## The default

`auto` uses relays from 60 signers on, the smallest size at which I measured a gain in CPU. Below that, 15 relays are a
large part of the committee, and the hop buys little. Use `direct` where signers have CPU to spare and 25 ms matter.

One cost is not a figure. A restarting signer learns of a rolled-back vote log from peers that hold its later votes, and
only 15 relays receive each vote. They rotate, so a backup that is a few views old is known to most signers. A log that
lacks just its last vote is exposed only if one of those 15 replies, or if a certificate contains the vote.

The random fault schedules passed for 2,000 seeds with relays and batches (`-bench RandomFaultsWithRelays`). Their
committees are small, so most of their signers are relays.
