# Vote rules

**Status:** Replaced by [slot votes](slot-votes.md). No node [votes on version 1](../governance/two-live-versions.md) any more.

Signers must agree on a prefix of the GHOSTDAG order without a leader, within seconds, while a third of them lie.
We use the Simplex rules with candidates from each signer's own chain, and certified tie-break windows for splits.

## What the design's models ruled out

These results come from the latency and safety models that preceded the code (100 signers, 33 faulty). I did not rerun
them. The last column is the test in `internal/finality` that holds the line.

| Rejected rule | Result in the model | Test |
|---|---|---|
| Checkpoints a fixed number of slots apart | Unbounded lag once a view outlasts the distance | None here: `internal/consensus` selects the candidate |
| Nominations only directly after a skipped view | A late notarization for one signer made signers disagree about the rule; stalls of 67 to 194 s | `TestLateNotarizationsDoNotStallFinality` |
| Skipping after a quorum of mixed votes, or following a third that skip | Invalid votes alone started the skips; stalls of 24 to 109 s | `TestInvalidVotesTriggerNoSkip`, `TestEarlySkipNeedsAnUnreachableQuorum` |
| A local trigger for tie-break views | p99 of 11 to 12 s at 300 ms one way, with crashes only | `TestOneLaggingSignerStartsNoTieBreakView` |
| No tie-break views | No finality under a permanent split | `TestTieBreakViewsEndAPermanentSplit` |
| Nominations always within k of the voter's tip | No finality after a stall, since capped nominations are all too low | None here: `internal/consensus` checks freshness |
| No demotion | p99 of 11.6 to 17.0 s instead of 8.1 to 10.2 s | `TestSplittingNominatorsAreDemoted` |
| No certificate forwarding | p50 of 2.2 s instead of 1.5 s with a third crashed | `TestRegionsWithoutLiveSignersAreServed` |

The design's Spin model confirmed the three vote rules for one epoch. It showed that a wiped signer needs a first voting
view, and that an unrevealed rollback is unsafe beside a full Byzantine third.

## Demotion lists must converge

The latency model shares one demotion list among all signers. Real signers each infer their own. My first version
demoted the best-ranked cited nominator in the signer's *own* order, and I assumed that differences would be harmless.
`TestSplittingNominatorsAreDemoted` failed. One signer had demoted a liar a view before the others. When that liar next
ranked first, the view split, each side demoted a different signer, and honest signers pushed the liars off the list.

Ranking citations in the order *without* demotions makes both sides demote the same signer. I ran that test's scenario
with 31 signers, 10 of them splitting nominations, for 1,000 views and seeds 0 to 4, on simulated time:

| Rule | Skipped views | Duration |
|---|---|---|
| No demotion | 321 with every seed | 500 to 501 s |
| Rank in the own order | 128 to 192 | 375 to 421 s |
| Rank without demotions (chosen) | 39 to 50 | 308 to 315 s |

The cost, not measured: citations are unsigned, so a liar can cite an already demoted signer that outranks the real
cause, and delay that demotion by a view.

The cap on the list was later raised from a third to half, and the tie-break trigger changed:
[byzantine-latency.md](../../measurements/byzantine-latency.md).

## A signer counts its own vote after the fsync

The obvious code tallies an own vote when it is cast. A certificate can then hold a vote that is not on disk, and reach
the DAG or the ledger. After a power loss the signer may skip the view whose finalization it has reported.
`BREAK_COUNT_AFTER_SYNC` in the Spin model gives two conflicting finalizations. Delaying only the forwarding would not
cover local use. So votes are addressed to the signer itself too, and return after the fsync like anyone's. That delays
only a certificate for which the own vote is the last one.

## Smaller choices, by reasoning

- **Notarize may follow skip.** With exactly a quorum alive, one early timeout would otherwise fail the notarization and
  make everyone wait. The Spin model includes it.
- **Δ comes from the nearest quorum**, which a third cannot inflate. That underestimates it for well-placed signers, so
  the floor is the 200 ms of an intercontinental network. A high floor costs nothing in views that succeed.
- **Nominations carry certificates only to the 15 forwarders**, and six signers per region relay only those that they
  might follow, without certificates. With 400 signers a certificate has 18 KB: 16 nominations to all would be 113 MB
  per view instead of 4 MB, and a relay by every signer 32,000 messages per nomination instead of 2,400.
- **The filter substitutes a verified certificate for a copy** instead of dropping the copy. A drop needs to know that
  the first one was valid and reached the machine; a substitution needs neither.

## Cost

`go test ./internal/finality -run '^$' -bench View -count 3`, on a shared machine: 104 to 110 µs, 38 KB and 53
allocations for one signer's view among 100, without cryptography. The 134 signature checks of a view cost far more.

## The Spin model

My first version ran out of 2 GiB at about 14 million states. Omitting votes that no counterexample needs (a third vote
for a complete certificate, a second finalization of a block) and splitting the scenarios brought the largest search to
10.5 million states. The reduction first caused a false counterexample: a vote awaiting its fsync joined another
view's finalize votes. The trail showed it, and the sync step now checks the view.
