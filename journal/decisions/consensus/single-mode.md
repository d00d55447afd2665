# Design S: acknowledged citations and sync rounds

**Status:** Partly rejected. The sync rounds were rejected in [the comparison](liveness-choice.md). Rules 1 to 3 are in force as [acknowledged citations](acknowledged-citations.md) and [shard repair](../network/shard-repair.md).

**A partial miss.** The prototype removes 1,295 net lines, changes no safety or validity rule, and keeps the healthy `wan` latency.
It does not guarantee 12 s on `harsh`, keeps one switch, and comes close to leader rounds. Adopt rules 1 to 3; do not ship the whole.

[single-mode.patch](single-mode.patch) applies to 4099572. `SINGLE=fallback=1` in the environment selects variant F; the default is N.
Unit tests were not updated. Figures are **measured** in the simulator unless marked *reasoned*.

## Rules

Δ is the one-way bound. A *sync round* occurs every three rounds, and at least four slots apart: P is 0.8 s on `wan` and 1.2 s on `harsh`.
A round's *first producer* is its live producer with the best GHOSTDAG tie-break.
Finality is *overdue* while a held block with operations is unfinalized after P, a round and 100 ms. That test has no memory.

1. **Acknowledge.** Signers send each producer today's inventory, to arrive 220 and 20 ms before its turn.
2. **Cite.** A producer cites only blocks that a quorum lists. The last two rounds are exempt unless finality is overdue. It then skips the previous round, and blue score alone selects its parent.
3. **Repair.** Δ + 150 ms after a round, a node requests the missing blocks from all signers. Each returns its shard once it holds the block; f+1 shards suffice. While overdue, every request lists the held hashes, which exposes equivocations.
4. **Vote.** Signers vote for a round's best-ranked block that extends their last choice. They change chains only in sync rounds or on a notarization. While overdue, only sync rounds get votes.
5. **Empty sync block.** While overdue, a sync round's first block carries no transfers, so it needs no relay. Its producer waits up to 150 ms for inventories or a notarized block.
6. **Defer locks.** While overdue, signers send their anchor's certificate to the sync round's producers, and cast no finalize vote from Δ before that round until it closes.
7. **Backoff.** P doubles while below 3Δ, and after 12 s without finality.

In **F**, the next rank replaces a missing sync block after P − 2Δ. **N** waits for the whole period.

## Latency argument (reasoned)

A cited block has f+1 honest holders, so its repair ends about when the citing block arrives. By rule 6, an honest first producer knows every honest lock.
All honest signers therefore vote for its block, which finalizes everything acknowledged.

On `harsh`, an uncensored transfer takes at most about **5.0 + 1.2k s**, after k consecutive Byzantine first producers. That has probability 0.32^k.
Six exceed 12 s, about every 38 minutes under a sustained attack. The argument leaves only 200 ms for execution.

## Results

50 nodes, 8,000 transfers/s, no loss, 40 s including the onset, seeds 7001 to 7006. Tuning used seeds 1 to 3.
N was frozen beforehand; F existed, but was preferred only after these runs.
Cells are seconds: **p50/p99/p99 of the worst 10 s**, as means, then the worst seed's worst 10 s.

|`harsh`|Today|N|F|
|---|---|---|---|
|healthy|1.65/2.10/2.1 (2.1)|1.68/2.35/2.1 (2.1)|1.68/2.34/2.1 (2.1)|
|`crash`|1.7/3.1/3.1 (3.5)|1.8/4.0/4.1 (4.3)|1.8/4.0/4.2 (4.3)|
|`mixed`|2.7/6.1/7.0 (9.2)|2.5/6.2/6.8 (9.0)|2.4/5.6/6.2 (8.0)|
|`large`|3.1/7.2/7.8 (8.6)|3.3/8.7/9.1 (**21.5**)|3.1/5.2/5.4 (5.8)|
|`boundary-echoed`|4.3/8.7/9.3 (**12.2**)|3.4/8.2/8.7 (**15.8**)|3.3/5.8/6.2 (7.1)|
|`false-inventory-large`|4.1/8.5/9.5 (11.1)|3.2/7.7/8.1 (**15.0**)|3.1/6.6/7.2 (11.7)|
|`false-region-large`|4.1/7.8/8.4 (9.7)|3.1/7.3/7.7 (8.7)|3.1/6.2/6.7 (9.5)|
|`false-region-voting-large`|5.1/10.1/10.8 (**12.7**)|2.9/5.2/5.6 (6.1)|2.9/5.1/5.5 (6.1)|
|`submitters`|2.9/8.1/8.9 (9.3)|3.1/9.5/10.5 (**20.9**)|2.8/6.6/8.4 (9.0)|
|`sync-threshold-regional`||3.7/9.0/9.5 (11.8)|3.6/8.2/8.7 (10.5)|

|`wan`|Today|N|
|---|---|---|
|healthy|0.69/0.96/1.0 (1.0)|0.69/0.96/1.0 (1.0)|
|`crash`|0.8/1.5/1.8 (2.1)|0.8/2.1/2.6 (3.0)|
|`mixed`|0.8/2.1/2.3 (2.8)|1.3/3.3/3.7 (5.2)|
|`large`|0.9/3.2/3.7 (4.5)|1.8/4.8/5.2 (7.2)|
|`boundary-echoed`|1.4/4.5/4.9 (6.2)|1.7/4.7/5.0 (6.9)|
|`false-inventory-large`|2.3/5.5/5.8 (7.6)|1.7/3.7/4.0 (4.8)|
|`false-region-large`|2.2/5.3/5.5 (7.8)|1.6/3.2/3.5 (3.9)|
|`false-region-voting-large`|1.8/4.7/5.0 (10.6)|1.4/2.8/3.0 (3.3)|

|`harsh`, three seeds|Nodes|Today|N|
|---|---|---|---|
|`boundary-echoed`|20|1.8/4.6/5.0 (6.2)|3.2/6.3/6.8 (7.4)|
||100|4.6/9.9/10.6 (11.8)|3.5/7.3/8.0 (9.1)|
|`false-region-voting-large`|20|5.3/9.1/10.4 (11.3)|3.1/5.5/6.0 (6.8)|
||100|4.8/10.5/13.6 (**18.9**)|3.0/5.3/5.6 (5.7)|

N's 21.5 s is seed 7004, whose schedule has **12** Byzantine first producers in a row. That is very improbable in six seeds, and the shuffle was not audited.
F survives only because the attacks do not split every such round (*reasoned*).

New attacks:

- `submitters` includes batches, and shows the block only to their senders.
- `sync-threshold-regional` shows each sync block to one signer, gives 2 MiB blocks to barely enough signers at the last moment, and acknowledges them. It also requests every repair, and drops honest shards in regions that it dominates.
- Acknowledging to only half of the producers added nothing on the tuning seeds.

## What each rule gains

N on `harsh`, mean worst 10 s, three seeds.

|Removed|Attack|With → without|
|---|---|---|
|Acknowledgments|`large`|6.9 → 19.5|
|Repair|`sync-threshold-regional`|10.8 → 20.8|
|Empty sync block|`sync-threshold-regional`|10.8 → 15.5|
|Held hashes|`sync-variant` (equivocation)|7.0 → 9.4|
|Deferred locks|`sync-lock` (hidden notarization)|6.6 → 9.0|
|Routers' local avoidance of producers|`sync-submitters`|7.7 → 15.0|
|Resends of uncited batches|`sync-submitters`|7.7 → 8.3|
|Forwarded certificates; tripled step limit|`large`, `sync-threshold-regional`|No change|

Routers therefore keep their local reputation.

## What failed

- **Strictly one mode.** Always overdue, healthy p50/p99 is 1.27/1.71 on `wan` and 2.50/3.25 on `harsh`; attacks gain at most 0.6 s. Rule 2 without its exemption gives 1.08/1.36 on `wan`.
- **Two producers per first attempt.** The p99 until inclusion falls from 3.5 to 2.5 s, but the worst 10 s does not improve, for 20 to 40% more bytes.
- **Executing the predicted parent ahead** gained nothing.
- **Votes for a virtual block** change what a checkpoint names (*reasoned*, not built).

## What can be deleted

The diff deletes 2,086 product lines and adds 791, including experiment switches. `forkchoice` shrinks from 1,886 to 661.

|Deleted|Lines|
|---|---|
|Late producers, regional reports, selective delivery, quarantine|534|
|Coordination|388|
|Rare and oversized blocks, rebroadcast selection|218|
|Packet-loss mode|133|

Ties, confirmed scores, the conflict delay and contested mode are gone too. Nominations (134 lines) are switched off, and the broadcast's rebroadcast code is unused.
Real repair coding and limits would add about 300 lines (*reasoned*).

## Open risks

1. **Execution before the vote.** The simulator charges a body once, on arrival. With every execution charged at 10 ns per byte, `sync-threshold-regional` takes 13.2 s (worst seed **16.3**) in F, and 16.1 (**35.8**) in N. `boundary-echoed` takes 7.8 in F, 12.4 in N and 9.9 today. A late notarization misses rule 6's deadline.
2. **Δ must cover the tail.** With 300 ms of jitter and a crashed third of 20, F takes **16.5 s** with refusals, N 8.3 and today 5.2. Modeling probes that report their 95th percentile gives F 7.1. `delay-step` takes 12.0 in N, against 6.9.
3. **Error correction is a prerequisite.** With 1% loss on TCP, N's `crash` takes **15.8 s**, against 7.4.
4. **No leader.** While overdue, one scheduled producer effectively names the checkpoint, although GHOSTDAG orders its past. A minority partition cannot extend its DAG (*reasoned*). Long partitions, members without a role and mixed versions were not measured.

The two random fault searches passed 300 seeds each on N.

## Costs

Received per node and second on `harsh`, today → N.

|Case|Messages|MB|
|---|---|---|
|healthy|400 → 397|5.6 → 5.6|
|`crash`|331 → 350|4.7 → 4.1|
|`boundary-echoed`|325 → 372|13.1 → 18.0|
|`boundary-echoed`, 100 nodes|492 → 608|14.2 → 17.9|

A repair downloads up to three times the block. False requests cost each signer at most one more upload of every block (*reasoned*).
