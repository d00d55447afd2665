# An independent test of variant C on real packets

These are all runs of `bench --packets` on a build of 38498c86 plus the first version of acknowledged citations, which 8fd884f6 later reverted.
That build lacks the lower base block limit (7be54f32) and the router changes 8ae0b6d1, 0bc7be12 and 3e28409f.
Each case ran once, with 20,000 accounts. Up to four ran at once on a shared machine of 32 cores, so the latencies include CPU starvation.
"Load" is the load average at the start and the end. Times are in seconds.

## Latency: 16 nodes on 14 cores, 3,000/s, 40 s

| Case | Seed | Load | Worst 10 s | Refused or open |
|---|---|---|---|---|
| `harsh-crash`, 5% loss | 9101 | 26, 114 | 3.59 | 0 |
| `harsh-crash`, 1% loss, CUBIC, 12% CPU steal | 9105 | 116, 83 | 5.53 | 0 |
| `mixed`, 5% loss | 9102 | 114, 165 | 11.80 | 297 |
| `mixed`, 1% loss, CUBIC, 22% CPU steal | 9106 | 83, 47 | infinite; other intervals up to 7.36 | 323 |
| `echoed-threshold`, 5% loss | 9103 | 165, 170 | infinite, after 10.4, 29.9 and 33.6 | 3,987 |
| UDP blocked at 5 nodes after 25 s, `wan`, 1% loss | 9104 | 170, 116 | 2.96 (p99 of the worst region) | 0 |

The last run missed the limits of a healthy network on uncited tips (15.9%) and reversed transfers (9.5%).
`echoed-threshold` retransmitted 530 MB of datagrams, against 37 MB under `mixed` and 0.04 MB beside a crashed third, all at 5% loss.

All three Byzantine runs reported the violation `unsent-transfer` (5,074, 5,051 and 1,030 entries). The nine printed IDs have the form of the lab's own
filler (`signExpiredTransfers`). It assumes that an expired transfer gets no position, but version 4 records one as an entry.
That cause was found by reading, and the other IDs were not inspected. The filler now cites a future slot, which gets no position in either version (`TestFillerGetsNoPosition`). The checker is unchanged.

## Stalls: `harsh`, 1% loss, 300/s

No run that reached the history check had a violation.

| Case | Seed | Load | Result |
|---|---|---|---|
| 3 of 4 signers: restart, pause, all killed | 9301 | 26, 118 | Finality resumes in 6.3 |
| 5 of 7: restart, split, all killed, another five start | 9302 | 118, 155 | Resumes in 16.8 |
| The same at 0.3/s | 9402 | 114, 158 | Resumes in 13.8 |
| 6 of 7: one wiped, and needed for the quorum 22 s after its restart | 9401 | 26, 114 | Worst 10 s 2.29 |
| 3 of 4: one of the three wiped | 9404 | 152, 35 | Never resumes; the signer stays in recovery. Two of four are faulty, which exceeds a third. |
| 40/60 split of 10 nodes for 45 s | 9403 | 158, 152 | Resumes in 8.0 |
| Upgrade from 0.3.0, 1 of 4 down | 9201 | 26, 145 | Completes and activates; 2,759 refused or open; up to 28 |
| Upgrade, 2 of 7 down, no activation | 9202 | 145, 166 | Completes; 2,249 refused or open |
| Upgrade, 1 of 7 down, one node every 8 s | 9203 | 166, 139 | Completes and activates; 2,209 refused or open |
| `committee-change`, 10 nodes, 80 s | 9303 | 155, 124 | The vote during the partition timed out after 60 s, so the history was not checked. Payments and the later votes completed. The driver was at fault: five signers must all declare their readiness, and it never sent that of the one that had been cut off. It now does. |

In the first two upgrades each restart removes the quorum. The third should keep it, but fell to 22 transfers/s for 10 s; its restarts may have overlapped.
No run has a comparison with the previous liveness modes.

## Not tested

A secondary's promotion, the loss of unsynced writes, 25 nodes at 8,000/s, and two of the worst three attacks.
The attacks `split-acknowledgments`, `alternating-acknowledgments` and `two-majorities` were written and compile, but never ran.
They have since become [attacks of the lab](../../internal/lab/byzantine/forged_inventories.go).

Commit f7826323 added them to the lab.

## The same on an idle machine

The old modes (cf9ab795) and C (with demotion) then ran alternately, three times each, on 32 cores that were 32 to 39% busy. Each cell has the three runs.

| Case | Old modes | C |
|---|---|---|
| `mixed`, 5% loss: p99 of the worst region | 3.9, 3.6, 5.8 | 5.1, 5.9, 5.8 |
| `echoed-threshold`, the same | 3.9, 5.5, 5.8 | 5.3, 2.8, 3.3 |
| 5 of 7, all killed, and two of the next five are 20 s behind: finality resumes | 16.4, 15.6, 17.3 | 16.4, 15.6, 18.3 |
| 40/60 split for 25 s: finality resumes | 7.7, 8.1, 7.9 | 8.0, 7.7, 7.7 |
| Upgrade with 1 of 7 down, one node every 6.7 s: refused | 2,351, 2,675, 2,481 | 2,207, 4,155, 2,179 |

No Byzantine run had a refusal, so those results above were CPU starvation. The other three are the product's, are not due to C, and are not fixed.

- **Split.** Reconnecting takes 3.5 s, exchanging the branches 3 s, and the votes 1.5 s: about 13 round trips of 600 ms. The simulator, which keeps its connections, resumes within 1 s.
- **Restart.** Connecting takes 3.5 s. The lagging signers then fetch 15 s of blocks in 8 s, over new TCP connections with loss, and the first vote follows after another 3 s, probably at the next nominator's turn.
- **Upgrade.** The refusals are mostly those of the restarted node, until it is ready. The schedule can restart the next node before that, which removes the quorum. The histories had no violation.
