# Review of the schedule, the quotas and the changed checks

The reviewer had not written the code. It assumed that under a third of the signers and producers are Byzantine, and any
number of other members. Reading the ledger's quotas, attempts, reservations and returns, token replication, signer reports and the
snapshot comparison found no crash and no divergence. The CPU scheduler showed no deadlock: a holder of a permit waits for
the consensus loop, which needs none. The faults were in timing and fairness. Their tests are unit tests, or use the router's
simulated network; the simulator has no behavior for these attacks.

## Findings

| Fault | Evidence | Fix |
|---|---|---|
| The schedule sampled one rotation of merged blocks, whoever made them. | One producer's withheld branch raised the stride from 2 to 4. It also displaces the reports of late producers. | A producer's further merged blocks do not count. |
| A withheld block with operations made past idle slots count as active. | One block got 5 of 20 producers reported as late. | Slots count from the block's arrival. |
| An overloaded node reported honest producers as late. | In 5 of 8 seeds of the overload simulation, throughput was 70 to 71% of the capacity. It is now 77 to 81% in all. | No report during a queue delay. Late producers therefore go unreported in an overload. |
| A quota refusal ended an attempt without the penalty of an omission. | With 16 of 50 producers refusing, the p99 to inclusion was 858 ms and 33% of the bytes were resent. Now 648 ms and 5%. | A refusal counts as an omission. |
| All peers shared one queue for the CPU, whose wait drives admission. | By calculation, 350 members with frames of 30 ms delay each shard by 3.5 s on three cores. | Members without a role have their own class, whose wait is not reported. |
| Unclaimed blocks were evicted by age. | By reading, 64 old blocks or copies displaced every honest rebroadcast. | The producer that holds the most loses its oldest. |

Giving every batch the lower class would also cover Byzantine signers. It was rejected because it changes the overload signal of
every measured run.

## The onset of an overload

`TestOverloadIsRefusedAtItsSource` failed during the review, with a p99 of 7.6 s against its limit of 6 s. The first guess, that the late
producers caused it, explained only the throughput. Of seeds 0 to 7, four miss the limit, and four did at 5d90b21, where the test's seed passed.
In the traced run, finality stops for 5 s at the onset. The stride stays 1 meanwhile, because only final blocks can raise it. Whether that causes the stop is untested.

| Tried, not kept | p99 of seed 0 | Seeds above 6 s |
|---|---|---|
| `startQueueDelay` of 76 ms | 6.6 s | 2, and one at the limit |
| A quarter of `maxAdmissionLead` | 6.3 s | 6 |
| `minLoadFactor` of 0.1 | 7.6 s | 4 |

## Limits that remain

These are by reasoning. The first two have since been fixed, in [the pools](../decisions/ledger/ledger-quotas.md#colluding-members) and [the byte quota](../decisions/submission/byte-quota.md#decisions).

- About ten colluding members can take the free part of the reservation pool. With 400 equal weights, each other member then keeps about 330 open reservations, and its further transfers that need acceptance are rejected.
- Acceptances are exempt from the entry quota, but use the creditor's byte quota, so colluding debtors can drain that.
- One rejection for lack of funds per chain block keeps up to a bit per entry of the duplicate window in memory, uncharged: 108 MB at 10,000 entries/s.
- Honest members without a role share their CPU class with Byzantine ones, which can delay their batches. A frame is decoded before its sender's signature limit applies.

## Changed checks

| Check | As strict as the promise? |
|---|---|
| Promise check: a conflict at a node that is no party | **No.** Such a node responds with 503, so the exemption could only hide a wrong response. Removed. |
| Promise check: a tentative retry | **No.** It also admitted a retry of a tentative payment. The earlier event must now be a lack of funds. |
| Promise check: no memo for a revoked key | Nearly. It also applied if the debtor had no key change, and had no test. Both are fixed. It still starts when the change is sent, about 1 s before that is final. |
| Simulator: `mayRepeatSlot` | **No.** A clock fault that had not begun was an excuse. One that has ended still is. |
| Life-cycle model: attempts from before the activation | **No.** It also excused the attempt that had been reported expired. Now only one with a later expiry. |
| Life-cycle model: a restored node, 2062f8f | Yes. Markers of version 2 are checked first, without it, and it ends at the first commit of a ready node. |
| `split-nomination`, 3341a93 | It now proves that nominations are split, and that some nominator is demoted. It does not prove that the split causes the demotion, as the control has as many. [Since repaired](#the-split-nomination-check). |
| The reveal delay of `adapted`, a4c4cfa | Yes. The former delay is one of four, and the others are stronger. |
| `TestRepeatOfExpiredTransferDoesNotPayAfterLostDisk` | Yes. Version 1 keeps its assertion, and version 2 has an exact one. |
| `TestClockStepBackwardDoesNotBlockRouting` was deleted | Yes. It fails on today's router, but a backward step now restarts the node. |
| The overload tests ignore refusals for 4 s after the start, not 2 or 3 | Yes for the overload, which begins no earlier. |
| The admission model's tests were deleted with the model | **No.** No replacement was found for its case that a stall of 8 s causes no refusal. |

With the narrower checks, `mixed-faults` on 7 nodes at 300 transfers/s held all 22 verdicts with seed 1. The life-cycle model and
`TestRandomFaultsKeepPromises` pass with their full sets of seeds.

## The split-nomination check

A demoted nominator is not followed again, so the count saturates at 21: seven honest signers demote three members. The control's late blocks
reach that in some runs, and one seed then shows no difference. Over seeds 1 to 10 the attack gave 21 to 28 demotions, and the control 0 to 21 with a mean of 9.
The check is again the release's, that the attack causes more demotions, over four seeds. A second test requires on each of eight seeds that every honest
signer demotes every Byzantine one, and half again as many demotions as the control in total.
