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
2 of 8 runs of 180 s. Six can block the quorum, so `late-branch` then withholds votes and blocks for 2.6 s in every 30 s.
That reordered 3.0 to 3.6 s of transfers in 8 of 8 runs, at p99 4.3 to 4.5. With 16 real processes at 8,000/s for 65 s, it
reordered 24,746 entries at p99 5.3 in the worst region.

## Regular views under attack

With the catch-up changes alone, 180 s, seed 1:

| p50 / p99 | `crash` | `balance` | `partial-delivery` | `mixed` |
|---|---|---|---|---|
| `wan` | 1.3 / 3.0 | 1.7 / **6.8** | 1.4 / 4.0 | 1.4 / 3.4 |
| `harsh` | 3.4 / 7.2 | 4.2 / **14.1** | 4.0 / 8.0 | 3.1 / 8.8 |

`balance` misses both limits. It fails every third view and lets the others finalize one block each, which never starts
a tie-break window.
