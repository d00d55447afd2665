# Review of the quarantine of late producers

The review was done by a model that had not written commit 659d49c. It asked of each new rule which input it trusts, and
who can forge that input. Every figure is the simulator's p99 with 25 nodes, 8,000 transfers/s and 25 to 30 s of attack,
one per seed. One run can move by a factor of two after an unrelated change, so only large or repeated differences count.
The limits are 4.5 s on `wan` and 7.2 s on `harsh`.

## Findings

| Fault | Effect | Fix | Test |
|---|---|---|---|
| A late producer lost the tie against the anchor, so its blocks never formed a chain. The quarantine ended without a notarization, but the tie rule did not, and nominators notarized the anchor again and again. | If only late producers were left, finality **never resumed**. | Without a recent timely block, or in a stall, all earlier reports are void. One list now serves every rule. Transfers wait 9 s, and none is refused. | `TestFinalityResumesWhenOnlyLateProducersAreLeft` |
| A producer that was not live was never reported, and a lag notice makes it so. | `large` with notices: 8.4 s on `wan`, no Byzantine producer late, and 8 honest ones. | A missing block is late whatever the connection, and so is a block that nobody waited for. | `TestProducerThatIsNotLiveIsReportedWithOrWithoutItsBlock` |
| An honest block is late if it cites a withheld one. A header lists at most a third, and it listed the most recent. | With false reports too: 7.6 s, with 1 Byzantine and 6 honest producers late. | A header lists the most frequent. With the fix above: 2.3 and 2.9 s, and exactly the Byzantine producers are late. | `TestLagNoticesAndFalseReportsDoNotPreventAQuarantine` |
| A node that lacked two certified blocks concluded that no quorum needed it, and asked one peer at a time. Byzantine votes can complete such certificates. | It waited 4 to 7 s for each silent peer. `false-inventory-large` on `harsh`: 23 and 28 s, with refusals. | Requests are unhedged only for history, or in pull mode with a measured queue: 9 to 18 s, without refusals. | `TestMissingCertifiedBlocksDoNotWaitForASilentSigner` |
| A quarter of a region's signers could claim that it lacks a block. | The Byzantine third had every block rebroadcast everywhere, and could veto merges. With empty blocks on `harsh`: 6.9 to 8.8 s. | Most of the region's inventories must agree: 3.1 to 3.6 s. | `TestFalseInventoriesOfAThirdCauseNoRebroadcastAndPreventNoMerge` |
| After a stall, nodes checked its last slots, most of which producers skip. | 2 of 16 honest producers were late for 30 s. | Those slots are not checked. | `TestSlotsThatWereSkippedInAStallAreNotLate` |
| A block that was final before its deadline was forgotten, and counted as missing. | By reasoning: honest producers are reported while Δ is large. | The same | `TestBlockThatIsFinalBeforeItsDeadlineIsNotLate` |

The first three rows were measured with a block limit of 4 MiB, and the later attacks with 2 MiB.

The fixes have costs. A producer that returns from any outage is now late for 30 s, and not only after a short one. The
majority of inventories delays the quarantine of `evasive-flip` with 16 nodes to about 25 s (p99 2.8 s). Of 15 other attacks on
two networks, three looked worse with it in one seed, and none of those in three more. `unreported-large` on `harsh` gave 6.2 to
10.8 s with it, and 6.9 to 9.1 s without.

## Wrong guesses and rejected options

| Option | Result |
|---|---|
| Void the reports when the anchor has not changed for 8 s | The stall remained: nominations change the anchor's position, but not its block. |
| Void them when the anchor's block is 8 s old | It ended the stall, but an attack that holds the anchor then lifts its own quarantine. |
| Report a producer that is not live only when its block arrives | 4.9 s instead of 8.4 s. Most nodes see few of the withheld blocks. |
| The 28 s come from rebroadcasts | Wrong: 31 s without any rebroadcast. A trace of one node's pending blocks showed the silent peers at once, and should have come first. |
| A byte budget over all regions' rebroadcasts, smallest block first | 3.0 to 5.1 s with empty Byzantine blocks, but 10 to 13 s once they have 500 kB. |
| A block is rare only if half of the signers lack it | No gain on top of the majority of inventories: 8.7 to 10.8 s against 5.1 to 7.2 s. |
| A block is oversized above twice the median plus 512 KiB | With two other options, `boundary-listed` on `harsh` fell from 6.4 to 9.5 s to 4.4 to 4.9 s. But the attack can use blocks just below any limit, which was not measured, and `false-inventory-large` did not improve. |

## Limits that remain

With all fixes, in seeds 1 to 3, and without a refusal:

| Attack | `wan` | `harsh` |
|---|---|---|
| `false-inventory-large` | 4.2, **5.5**, 3.7 s | **11.3, 8.0, 11.1 s** |
| `unreported-large` | 4.0, 4.3, 3.0 s | **8.2, 8.1, 9.5 s** |
| `boundary-listed` | 2.7, 3.4, 3.5 s | 6.3, **8.0**, 5.8 s |

- The first two withhold blocks from one region only. Its producers are fewer than a third, so the quarantine is partial or
  absent, and the latency lasts. A lower threshold would let the Byzantine third quarantine anyone.
- `boundary-listed` is slow only until its quarantine. With 49 nodes on `harsh`, seed 2 and 80 s, that takes over 15 s, and the p99
  is **10.4 s**. It was 8.8 s before the block limit fell to 2 MiB.
- At 8,000 transfers/s no block is oversized, because three times the median plus 1 MiB exceeds the base limit.
- Plain faults make up to a third of the honest producers late: 5 of 16 for 30 s after a split of 2 s, and throughout a rolling
  restart. The p99 of both runs was at most 3 s. The lost capacity was not measured.
- By reasoning, a producer with one late block every 20 minutes stays late most of the time, because reports double.

## Changed tests

| Test | Verdict |
|---|---|
| `split-nomination` in 3341a93 | Weaker: the control's count was always zero, so one demotion passed. |
| The same in 60479bb | Stricter than the original. It compares demotions again, over four seeds. A new test requires every honest node to demote every Byzantine nominator in eight seeds, and 1.5 times the control's demotions (182 against 49). |
| The duration of reports, the number of reporters, and the wait for a better block in 659d49c | As strict, for the new rules. The last two fail when the threshold is lowered or the wait is removed. |
| `TestOverloadedNodeReportsNoProducer`, replaced in 659d49c | As strict for the median delay, which replaced the queue delay. The commit's other guard, for a node that gets no block, had no test, and now has one. |
| The attack traces | `timely-outranked` publishes about half of its blocks regularly, so the median was on the boundary between its two modes. `rotating-flip` sends unmerged blocks again. The trace now records both modes. The attacks also ranked a round's slots in the opposite order to the fork choice, which is fixed. |

## What found nothing

With the fixes, 942 seeds of `adversary` and 1,135 of `random` pass in version 2, both from seed 700000. Before them, an idle
network, a restart of all nodes and 2% of late messages made no producer late, and false reports alone made none either.
