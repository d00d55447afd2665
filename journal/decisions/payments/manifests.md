# Manifests and the barrier

**Status:** In force.

**Problem.** A row without an ID is identified by its file's reference and its ordinal. If a row moves while its first attempt is pending at another
node, it pays under two ordinals. If the reference or the IDs change, the whole file pays again. Release 0.3.0 had one mechanism for each variant
that had been found: segment labels, prerequisites of moved rows, revisions, tombstones, case spellings, similar references and a search for removed UETRs.
Nine known issues remained, six of them double payments, each with a reproducer. Every mechanism decided from what one node had seen.

**Decision.** A run finalizes a note with the count and digest of its rows before it sends a derived ID. The notes of a reference have consecutive IDs, so
the ledger orders concurrent runs, and the loser plans again. A file may differ from the last manifest only once no ID of that manifest is unused.
Other references and IDs are left to fingerprints. A run does not read again after its own manifest: if no ID was open, no other run can have sent one.

A model of these rules ran random schedules with lagging nodes, variants, retries, refusals and cancellations. Each check is needed:

| Rules | Schedules | Violations |
|---|---|---|
| All | 100,000 | 0 |
| Without the wait for the manifest | 5,000 | 1,713 |
| Without the check of open IDs | 5,000 | 2,267 |
| Without the node's fingerprint search | 5,000 | 2,973 |
| Without the fingerprint check in execution | 5,000 | 703 |

The real command then made 1,800 runs of 150 files at a primary and its secondary, three of each file at a time, with moved, deleted and corrected rows, added IDs, two
references, retries, timeouts and cancellations. 451 rows were paid, none twice. Execution rejected 35 rows that had passed their node's search.

An independent tester (a model) added kills, pauses, stalls, wiped and old disks, key rotations, approvals and reservations: 7,173 runs of 1,433 files, in which it found
one [misleading refusal](../../bugs/refusal-calls-unpaid-row-paid.md). Ten files of 9,001 rows kept their order, nine of them across a change of node, and none of 311 transfers was returned twice by concurrent variants of a pacs.004.

## Cancellations in transit

A node shows a pending or tentative cancellation instead of the row that it cancels. The plan took it for an attempt, so the ID was not open, and it had no content to
compare. The run then "repeated" it with its own row. If the cancellation was lost, that row paid without a manifest (model seeds 1846 and 4746). A scenario
showed worse: an extended file wrote a new manifest, and a moved row paid under both ordinals.

| Option | Verdict, by reasoning |
|---|---|
| Count such an ID as open | The first guess, and incomplete. The run would still send its row under a retry ID that no manifest permits. |
| Treat the ID as unused | Safe for manifests, but a defective message would be reported as wholly rejected while its row can still pay. |
| Wait while planning | A dry run would block, and a stall would leave no report. |
| Wait before sending, and plan again | Chosen. It reuses the loop for a lost manifest, and covers the cancelled retry IDs of earlier releases. |

## Reports

A rejection is permanent, but a row's report follows its retries, so a lagging node could report a paid row as rejected.

| Option | Result |
|---|---|
| Announce retries and wait 4 s (0.3.0) | Wrong whenever a node lags longer. |
| A barrier while planning, if the plan finds a failure | Rejected by reasoning. A node that lacks even the first attempt plans it as new, and gets the old rejection in response. |
| A barrier after sending, if any result is unpaid | Chosen. It is one rule, and a dry run writes nothing. |

A retry is acknowledged only by its final entry, so the barrier finds every acknowledged one. A reserved row takes the barrier too, because the timeout
can leave no time for one after its release. No barrier shows another node's pending payment. A recall at a member with several nodes must therefore name
its original's ID or message. A single node searches its own outbox, so its recalls need neither.

### A barrier without a note

The command skipped the barrier if the node's checkpoint permitted no note: on version 3 and in a suspension. But that checkpoint is what the barrier must verify.
Six model seeds reported a rejection at a node that had missed the activation or the reinstatement, and the retry after it.

| Option | Verdict, by reasoning |
|---|---|
| Report such rows as unknown | A suspended member, and every member on version 3, would never get a rejection. |
| The command waits until the ledger time has advanced by 12 s, the greatest age of a current checkpoint | Right, but slow. It remains only for a node of 0.3.0, which has no barriers. |
| The node waits for a checkpoint later than the request, and then finalizes a note if it can | Chosen. Token creation already uses that wait. |

Without a note, the barrier first relied on the [node's clock](../consensus/node-clock.md): one that was behind could miss a retry younger than its error. Adding the clock's
tolerance of a second left that open for a node that measures too few signers to correct its time. The checkpoint must now be later than the request by the measured
clocks of a quorum of signers, each with its error bound. The quorum of any earlier checkpoint shares an honest signer with them, so the node's own clock does not matter.
A plain member dials the signers that it lacks. Asking a quorum for their latest certificates would prove the same, but needs a message that 0.3.0 does not answer.
The response is now a checkpoint.
A result of version 3 has no `retry_id`, so such a plan reads its whole history again. The new scenarios also showed that a run did not wait for the decision on a
reserved retry that it had found after the barrier.

## Cost

Median wall time of five alternating runs, on devnets of 4 nodes. The 20 cores were shared, at a load average near 90, so only large differences mean anything.
The new build also has fingerprints, whose share was not measured separately.

| File | 0.3.0 | Manifests |
|---|---|---|
| 4 CSV rows | 0.74 s | 0.71 s |
| 4 rejected rows | 0.55 s | 1.15 s |
| Their rerun | 0.05 s | 0.40 s |
| 20,000 CSV rows | 2.3 s | 3.7 s |
| 20,000 pacs.008 transactions without UETRs | 7.1 s | 7.3 s |

The manifest costs no latency, since it replaces the first row that 0.3.0 sent alone. A failure costs one finality. A large file is now uploaded once more, for the
search for equal payments. Cancelling 48,000 rows took 26 s, with one request per ID.

That search explains most of the difference for CSV, since the node runs it before and during the submission. The first one now uses four concurrent requests.
These are medians of seven alternating runs of 20,000 rows, at load averages of 17 to 40:

| | 0.3.0 | With `--allow-equal-payments`, which skips both searches | With both | Its dry run |
|---|---|---|---|---|
| Sequential requests | 2.0 s | 2.3 s | 3.1 s | 1.1 s |
| Concurrent requests | 2.0 s | 2.2 s | 2.7 s | 0.6 s |

## Wrong guesses

- Removing the first-row stage was meant only to delete code. It also ended the declined retry that blocked its file.
- The search for equal payments was first made on version 3 too. A node of 0.3.0 lacks that route, so an upgraded command could not have sent anything through one.
- That search first assumed a proxy limit of 1 MiB, although submissions adapt to lower ones. An existing test showed it.
- A truncated CSV file was listed as a defect, and a mandatory total was considered. A file that ends at a row boundary is valid, so the command prints the count and sums instead.
