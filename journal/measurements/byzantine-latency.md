# Latency while a third lies

Times are simulated submit-to-final seconds with 100 signers, 50 producers, 1% late messages and 33 faulty signers, of
which 16 produce. They include the 3 s before the fault. The runs used the configuration of

    go test ./internal/lab/simulator -run '^$' -bench 'Latency/wan/balance' -benchtime 1x

with the fault phase and seeds stated. One run takes 30 to 190 s of CPU, and `full-blocks` longer. The machine was shared,
which does not affect simulated times. The simulator has no CPU or bandwidth limits, so it understates `full-blocks` and
`request-flood`. Seeds differ by a second or more at p99, because one episode of failed views sets it.

## A block that one honest producer holds

Liars that withhold their votes make every honest signer necessary. `partial-delivery` shows each block to one honest
producer, whose next block is then an orphan everywhere. The first measurement had p50 5.2 and p99 28.0.

p99 on `wan`, 60 s, one value per seed:

| Change, cumulative | `partial-delivery` | `withhold-shards` | `mixed` |
|---|---|---|---|
| Ask the first source, then random peers | 28.0 | 6.2 | 11.5 |
| Ask holders, ranked by missed responses; no grace period below a pulled block | 18.2, 21.8 | 5.2, 3.6 | 3.3, 6.1 |
| Request the past's headers along with the block; bulk requests use holders | 20.1, 20.8, 15.6 | 3.1, 3.0, 2.9 | 3.7, 3.3, 4.4 |
| Ask a holder again once the header is in | 23.9, 33.6, 23.8, 10.7 | | |
| Holders at any age, assigned by the regular pass | 4.6, 3.4, 3.2, 3.4 | 4.0, 3.3, 3.8, 3.1 | |

Two wrong guesses cost most of the time: that the depth of the missing branch was the cause, and that holders were used
up by header requests. A dump of a stuck node's pool showed the cause. Holders were propagated only to blocks younger
than 12 s, to bound the walk. The liars' branch was older at its base, so only liars were listed there, and every later
honest block waited on it. The pass now visits the roots of responsive members first and makes each a holder of what it
reaches, which needs no second walk. Every fourth pass is unranked, so that a liar with a clean record cannot hide the
others.

## Limits found by review

- One producer could fill the pool of 50,000 pending blocks with about 260 headers of 192 invented parents each, for old
  or future slots. Honest blocks were then dropped. A sponsor now has 1,024 unresolved blocks, and no dependency may be
  over 10 s ahead. Refusing the header is better than marking it invalid: a liar could otherwise have an honest block
  invalidated by citing it.
- Eight peers could exhaust a server's shared rate for recent blocks, and header reads had no shared limit. Both now have
  one, with a reserve on which each peer has a small claim.

## How large a late branch can be

A private branch that merges the honest blocks is heavier, but it reorders only what is above the anchor. 20,000
transfers at 8,000/s need an anchor 2.5 s old. Five liars of 16 need two failed views in a row for that, and reached it in
2 of 8 runs of 180 s. With the tie-break rules below it is rarer still: the first timeout starts a window, in which any honest
nominator advances the anchor. The largest reorganization in 8 runs was 1.1 to 2.5 s of transfers. So the protocol bounds
the attack, though only in probability, and a scenario that relies on a third alone would mostly test nothing.

| Option | Reordered, 8 runs | p99 |
|---|---|---|
| Five liars of 16, continuously | 1.1 to 2.5 s | 2.2 to 2.8 |
| Six liars, who withhold votes and blocks for 2.6 s in every 30 s (earlier rules); more than the promises assume | 3.0 to 3.6 s | 4.3 to 4.5 |
| Five liars that do so while one honest signer is paused (chosen) | 2.8 to 3.7 s | 3.7 to 3.8 |

The chosen form is `periodic-late-branch`, with the stall raised to 2.8 s for margin. The benchmark reports the attack
and its pauses as one phase. With 16 real processes, five of them lying, at 8,000/s for 90 s on 12 cores, it reordered
25,655 entries at p99 4.75 in the worst region. An earlier run on the same machine at four times its capacity reordered
26,228, but had p99 8.1.

## Regular views under attack

With the catch-up changes alone, 180 s, seed 1:

| p50 / p99 | `crash` | `balance` | `partial-delivery` | `mixed` |
|---|---|---|---|---|
| `wan` | 1.3 / 3.0 | 1.7 / **6.8** | 1.4 / 4.0 | 1.4 / 3.4 |
| `harsh` | 3.4 / 7.2 | 4.2 / **14.1** | 4.0 / 8.0 | 3.1 / 8.8 |

`balance` misses both limits. It fails every third view and lets the others finalize one block each, which never starts
a tie-break window.

The trigger also had a liveness bug, which two of 2,000 random seeds found. A `tie_break` vote was cast at a view's
timeout, for a window counted from that view. On a fast network, split views end by early skips 50 times a second, so
the window had passed when the timeout fired. Those runs skipped over 3,000 views and never finalized again.

| Change | Problem that a trace showed |
|---|---|
| Two skipped views within 64 ask for 1,024 views, counted from the current view | The two above |
| One timeout asks for 16 views | A second regular timeout at the onset. A long window would slow a healthy network for minutes after one slow fsync. |
| After its own request, a signer waits Δ/2 for the certificate, and switches if it has not voted | The skip certificate overtook the tie-break certificate, and one regular vote failed the view. |
| An early skip expects no vote from unreachable signers | With a third crashed, every split lasted until the timeout. |
| Half of the signers may be demoted | At a third, one wrongly demoted honest signer evicted a liar, whose next failure evicted the next liar. |
| Demote one view later, also for a split view without a skip certificate | Signers saw different citations, and their lists diverged. |
| Wait 3Δ for a better nomination whose block is missing | One late block failed an honest nominator's view. |
| Wait 2Δ instead of 1.5Δ for a better nomination | After a failed view, one region started the next one Δ before the nominator. |

What each gains: p99 of three seeds with 31 signers, with one change removed from a prototype. `worst` grants the liars a
split of every regular view, and adds split nominations and late notarizations.

| Removed, on `harsh`, 180 s | `crash` | `worst` |
|---|---|---|
| Everything (the earlier rules) | 7.0, 11.7, 7.0 | 11.8, 13.2, 8.3 |
| Nothing | 4.1, 4.0, 4.2 | 5.8, 6.0, 5.3 |
| Failures count only if consecutive | 4.7, 4.0, 4.7 | 5.4, 7.3, 5.8 |
| The early skip | 4.6, 4.5, 4.6 | 7.9, 7.8, 6.7 |
| The higher demotion cap | 4.1, 4.0, 4.2 | 5.9, 7.8, 5.4 |
| Demotion without a skip certificate | 4.1, 4.0, 4.2 | 6.2, 6.0, 5.3 |
| The wait for a missing block | 4.3, 4.2, 4.3 | 8.4, 6.2, 7.4 |

| Removed, on `wan`, 90 s, without the early skip | `balance` | `worst` |
|---|---|---|
| Nothing | 3.0, 4.0, 2.8 | 3.7, 2.7, 3.0 |
| The short window | 3.1, 3.3, 3.6 | 4.6, 2.7, 4.1 |
| The wait for the certificate | 3.9, 4.0, 3.6 | 4.0, 3.4, 3.4 |

With 46 signers for 90 s on `harsh`, the 2Δ wait took `silent` from 10.8, 6.0, 5.9, 6.7 to 8.9, 5.1, 5.5, 5.8. It left
`worst` within the noise (6.2, 8.4, 11.1, 7.2 before; 6.5, 7.9, 10.8, 8.6 after). Extending the timeout by that wait
gained nothing.

The prototype's early skip ignored signers that had sent no vote for 1 s + 2Δ, which also covers liars that withhold
votes, and explains its gain in `worst`. I replaced it with the transport's liveness. An empty message would defeat it,
and with regional relays most honest signers are silent toward any one signer, so a lying relay could have forced skips.

## Result

p50 / p99 with 100 signers, 180 s, seed 1, at commit d6ae13f (`worst` at 21ed9bd), with votes sent to all signers:

| Fault | `wan` (limit 6) | `harsh` (limit 12) |
|---|---|---|
| None | 0.9 / 1.3 | 2.5 / 3.5 |
| `crash` | 1.2 / 1.9 | 2.6 / 4.0 |
| `silent` | 1.4 / 3.7 | 3.0 / 6.8 |
| `balance` | 1.5 / 3.1 | 3.4 / 6.7 |
| `partial-delivery` | 1.5 / 3.3 | 3.1 / 6.3 |
| `split-nomination` | 1.4 / 4.1 | 3.1 / 6.5 |
| `mixed` | 1.4 / 3.3 | 3.0 / 8.0 |
| `periodic-late-branch`, 70 s | 1.1 / 3.8 | |
| `worst` | 1.4 / 4.4 | 3.2 / **12.6** |

With 31 signers, 17 other behaviors had a p99 of at most 3.1 on `wan` and 6.8 on `harsh`. `full-blocks` was not run.

`worst` misses the limit on `harsh`. In the tables above this one, its split began at time 0, which hid the onset; measured
that way, this row is 3.5 and 9.2.

In the traces that I read, the tail is a run of lying nominators before they are demoted. Each costs 4Δ and a vote's delay, 1.7 s on
`harsh`, and a run of n has a probability of 3^-n per view. A run of six misses the limit on `harsh`, and a shorter one
does after the onset's regular timeout. Preferring nominators that have succeeded would only fit these liars, since
others could succeed first. A fixed nominator would end the runs, but is a leader. I built neither.

## Long stalls under mixed lies on `harsh`

`harsh-byzantine` missed its limit at 400 nodes, twice, from one stall of 15 to 20 s. The simulator's 8.0 s above came from
one seed with tiny blocks. `OperationSizeBytes` now gives blocks the sizes of 8,000 transfers/s, and `BenchmarkLatency` uses it
for `mixed`. With it, the first four seeds had finality gaps of 11.0, 4.7, 14.5 and 6.2 s. I did not separate how much of that
is the sizes and how much the further seeds. Bandwidth and CPU are still unlimited.

While liars withhold their votes, a view needs every honest signer, so the slowest pull decides. The traces showed:

| Cause | Change |
|---|---|
| A signer lacked a block for 6 s after the median signer had it. It polled only its seeds, which lied or lacked it too, and stopped when the block was 6 s old. | Every second poll goes to any member of the region. Polls continue, at a lower rate, until the block is 12 s old. |
| A block over 3 s old is a bulk request. Each silent holder cost its whole timeout, up to 2.6 s, and there are 16 lying producers. | The next holder is asked when the response is overdue, unless the peer has delivered something meanwhile. |
| An honest producer cited a branch with over 100 old equivocations. Each cost the backfill budget four times the minimum, and again at each retry, so some signers took 20 s. The scaled sizes then exaggerated this 2.4 times; variants now stay small. | One charge per block, and the factor applies to the size, not to the minimum. |
| The onset cost one or two regular timeouts of 2.5 s before a window opened. | From a Δ of 300 ms on, signers keep a long window open. |
| Honest nominators failed view after view, by naming a block that others were still pulling, or an old one while they pulled. | After skipped views, nominators hold a block longer, and voters accept older ones. |

100 signers, 50 producers, `mixed`, 60 s, 21 seeds, on a prototype with switches. "Spread" is the 98th percentile of the time
until the last honest signer accepts an honest block. The figures are means over the seeds, and differences in p99 below
about 0.5 s are noise.

| Variant | p50 | p99 | Worst p99 | Longest gap | Spread |
|---|---|---|---|---|---|
| Before | 3.35 | 8.60 | 16.1 | 6.4 | 3.75 |
| The prototype | 3.29 | 6.77 | 10.1 | 4.1 | 2.14 |
| Without continued polls | 3.26 | 7.03 | 9.2 | 4.3 | 2.27 |
| Without polls of any member while waiting for seeds | 3.24 | 6.95 | 9.3 | 4.3 | 2.32 |
| Continued polls at the full rate | 3.31 | 7.33 | 9.9 | 4.3 | 2.19 |
| Without overdue bulk requests | 3.28 | 7.25 | 10.2 | 4.6 | 2.33 |
| Without the open window | 3.40 | 7.26 | 9.2 | 4.5 | 2.19 |
| Without the longer hold time | 3.17 | 7.13 | 9.0 | 5.0 | 2.21 |
| Without ranking producers by their pulled blocks (dropped) | 3.29 | 7.08 | 9.6 | 4.5 | 2.15 |
| Without a 2 MiB bulk window for holders (dropped) | 3.26 | 6.89 | 10.1 | 4.2 | 2.17 |
| Chosen: without both dropped changes | 3.26 | 6.86 | 9.9 | 4.0 | 2.18 |

The three changes to pulls overlap, so each alone shows little. The budget matters in few seeds: in the one that showed it,
the spread was 4.5 s without both parts, 3.0 and 2.9 with one, and 2.2 with both. The open window alone took p99 on `harsh`
from 4.4 to 3.5 s when healthy (3 seeds, 60 s), and from 5.5 to 4.0 s with `crash` (6 seeds, 40 s).

| Mean p99 on `wan`, 40 s (healthy: 60 s) | Seeds | Before | After |
|---|---|---|---|
| Healthy | 4 | 1.49 | 1.52 |
| `crash` | 7 | 2.23 | 2.21 |
| `mixed` | 28 | 4.63 (worst 8.3) | 3.97 (worst 5.6) |
| `partial-delivery` | 28 | 4.17 (worst 6.6) | 3.85 (worst 5.1) |
| `split-nomination` | 21 | 4.89 (worst 7.6) | 4.86 (worst 7.6) |
| `stale-nomination` | 7 | 3.92 | 3.75 |

With 16 real processes at 8,000/s on 14 cores of a busy machine, one run each, the lying phase had p99 12.0 s and 12,524
refusals before, and 6.5 s (6.6 in the worst region) and none after. The driver's lag was higher in the run before (p99
0.51 against 0.18 s). An earlier run of the old code on 8 cores lacked CPU, and refused 87,711. With 300 plain members added,
a prototype had p99 5.7 to 8.5 s in 8 simulated seeds of 100 s. The old code had 8.6 and 7.0 s in two, so that size shows no gain
in p99; its slowest transfer took 17.3 s, against 10.2.

| Also tried | Result |
|---|---|
| Parents inherit the seeds of their child, in two forms | No gain in spread. My guess that depth was the cause was wrong again. |
| Wait 2Δ instead of Δ/2 for a requested tie-break certificate | p99 6.83 against 6.64 (45 signers, 42 seeds) |
| Join a tie-break request that over a third have made | 6.43 against 6.64, and 3.89 against 4.01 on `wan`: noise |
| Time out Δ after a quorum of split votes | 6.23 against 6.64 alone, 6.34 against 6.41 with the rest. Liars could shorten every view. |
| Accept any stale nomination on the voter's own chain | 7.1 against 6.9 (14 seeds, 180 s) |
| The nominator's longer hold time on `wan` too | `split-nomination` went from p50 1.75 and p99 4.89 to 1.94 and 5.08. |

The new timing failed the check that `late-branch` reorders more than a healthy run: 11 entries against 11. Over 16 seeds
that comparison failed once with the old code and three times with a late prototype, so it now sums seeds 1 to 4.

What remains: runs of lying nominators, at 1.7 s each, and pulls of about 2 s, which is close to their two round trips. Liars
could also feed one honest producer a large old branch slowly, which the others then fetch at the budget's rate. No lab
behavior does that.

## The late branch under version 2

Unchanged, `periodic-late-branch` reordered the required 2.5 s of transfers in only 2 of 4 simulated runs. The first guess was that
version 2 executes too little tentatively, so that a longer stall would do. A trace of the attacker showed another cause. Ten honest
votes and its own withheld one are a quorum of 16, so its anchor advanced privately, and each advance released the branch and
started a new one. The attack worked only when the honest votes happened to split.

| Attack, 16 simulated nodes on `wan` | Stall, branch private | Stalls per run | Runs that reorder 2.5 s | p99 |
|---|---|---|---|---|
| Unchanged | 2.8, 2.8 s | 3 | 2 of 4 | 2.7 to 3.4 |
| A longer stall | 3.8, 3.4 s | 3 | 5 of 8 | 3.4 to 4.2 |
| Fork at the anchor that honest blocks cite | 2.8, 2.8 s | 2 | 1 of 8 | 3.2 to 3.4 |
| The same, longer | 3.4, 3.4 s | 2 | 3 of 8 | 3.8 to 4.1 |
| The same, with votes withheld after the release (chosen) | 3.4, 2.8 s | 2 | 8 of 8 | 3.9 to 4.2 |

Both parts are needed: a signer ignores the score of unconfirmed blocks, so votes that resume with the release notarize the honest
chain first. The stall is 0.6 s longer in version 1 too, so latencies of this scenario are not comparable with earlier ones.

One run with 10 real processes at 8,000/s and three stalls, on a shared machine, reordered 28,302 entries at p99 4.51 in the worst region.
With only the longer stall it was 6,158.
