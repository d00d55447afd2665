# The promises of release 0.4.0

A tester who wrote none of the product listed what the brief and [the guarantees](../../docs/guarantees.md) promise, recorded clients while nodes failed, and compared the record with each promise.
It follows [the check of version 4](promise-check-of-version-4.md), which left three results unexplained.

No run lost a confirmed transfer or gave a wrong answer. One promise was broken, and is fixed: [a saturated node refused decisions](#the-overloaded-run).

All runs shared 4 to 10 cores of one machine whose load average was 25 to 165, so they show correctness and say little about speed. Each ran once.
Those marked *packets* had real packets of 1,500 bytes, which `check-promises` now supports.

## Promise by promise

A name in code font is a verdict of `check-promises`. *Files* is [a separate script](#payment-files-secondary-nodes-and-the-archive).

| Promise | How it was checked | Result |
|---|---|---|
| A final transfer keeps its position everywhere, across crashes | `finality`, `no-rollback`, `bench`, files, the simulator | Held |
| Final ledgers are prefixes of each other | `prefix`, `receipts`, `bench`, the simulator | Held |
| No money is spent twice, and it is conserved | `no-double-spend`, `conservation`, `balances`, an offline audit | Held |
| What can change is marked tentative | `tentative`, also under late branches | Held |
| Without a quorum nothing is final, transfers are refused, and finality resumes | `stall` with 50 s without a quorum, `recovery` | Held. Beside a lying third, with 300 ms and 1% loss, nodes were ready only 18 to 21 s after the split ended. |
| Final within 12 s beside a crashed or lying third | `bench`, 10 nodes at 1,000/s | The slowest took 2.6 and 5.2 s. [Separate machines](../measurements/separate-machines.md) have the full size. |
| An acknowledged transfer becomes terminal | `acknowledged`, `expiry` | Held, apart from [two documented exceptions](#runs-whose-schedule-failed) |
| A repeat never pays twice, and an ID has one outcome | `exactly-once`, `one-outcome`, `retry-id`, including cancellations | Held |
| A file pays each row once and in order, and is refused under another reference | Files | Held |
| One decision ends a reservation, and an overloaded node takes decisions | `decisions` | **Broken** by saturated nodes, and fixed |
| Returns never exceed their transfer | `returns` | Held |
| Events are complete and ordered, and only the parties see a memo | `events`, `cursors`, `memos`, files | Held |
| A current checkpoint is at most 12 s old | `freshness` | Held |
| A node keeps or recovers its member's history, after pruning or a lost disk | `history`, files | Held |
| Nothing pays after the revocation of its token or key | `tokens`, `revoked-key` | Held |
| Errors are well-formed, and no node exits | `errors` | Held |

Only [the Go tests](../../docs/reference/tested-promises.md) cover the rest: `settle_by`, exchanges, issuance, a token's limits, suspensions, corrupt files, the runbook's steps and repeats beyond the duplicate window.
A power loss was SIGKILL here, so only the simulator lost unsynced writes. No run had 400 nodes, 8,000/s under faults, or a partition of 10 minutes.

## Runs

| Schedule | Nodes, signers | Responses | Result |
|---|---|---|---|
| `mixed-faults`, packets, `share`, 60 s of retention, beside a second run | 18, 10 | 389,000 | [The schedule failed](#runs-whose-schedule-failed). 824 [false violations](#the-run-with-a-retention-period) of `history`. |
| The same alone, with the corrected checker | 18, 10 | 322,000 | No violation |
| `mixed-faults-activation`, packets | 24, 13 | 371,000 | No violation |
| The same at 200/s | 65, 13 | 453,000 | [The schedule failed](#runs-whose-schedule-failed) |
| The same at 50/s, with slots of 400 ms and a schedule of 240 s | 65, 10 | 389,000 | No violation |
| `mixed-faults`, packets, TCP alone with 1% loss | 12, 7 | 381,000 | No violation |
| A lying third, a split of 50 s, a pause, kills and lost disks; packets, `harsh`, 1% loss | 12, 10 | 369,000 | No violation |
| `late-branch`, packets | 10, 10 | 171,000 | No violation |
| `mixed-faults-activation`, packets, `share`, 60 s of retention | 16, 10 | 308,000 | 11 [false violations](#the-run-with-a-retention-period) of `history`, from six responses |
| Six runs with a new key 1.5 to 5 s after each revocation | 5 to 12, 4 or 5 | 459,000 | 15 [false violations](#the-key-changes) of `tokens` in two runs. One repeat with the corrected checker had none. |
| 8,000/s with all processes on two cores | 10, 10 | 505,000 | No violation. Requests timed out instead of getting 429. |
| 6,000/s, with eight busy loops on each node's only core | 4, 4 | 324,000 | [50 violations](#the-overloaded-run), and none after the fixes |

`bench --packets` ran at 1,000/s on 10 nodes with 7 signers: `harsh-lossy-byzantine`, `harsh-lossy-crash`, `power-loss`, `partition-split` of 45 s, `member-failover` and `upgrade` from 0.3.0.
None had a violation or missed a limit. `committee-change` on 20 nodes had no violation, but missed two limits by the refusals of nodes that gained a role. It met them after commit 8c3fceeb.

### Runs whose schedule failed

Two runs lacked so much CPU time that governance actions exceeded the lab's timeout of 60 s. Their safety verdicts held, but `acknowledged` did not:

| Run | Pending transfers | Cause |
|---|---|---|
| 18 nodes | 32 | The member's key was revoked, and never replaced. Only a registered key records an expiry. |
| 65 nodes | 734 | Version 4 was never activated. All were expired batches at another member's node, which [wait for the activation](../../docs/upgrades.md#until-version-4-is-active). |

Both are documented, and the checker still reports them.

### Payment files, secondary nodes and the archive

A script, which is not kept, founds 10 members with the product's commands, on a loopback interface with an MTU of 1,500. Two have a secondary node, one of the seven signers lies, and all use `share` with four keepers and 46 s of retention.
Nodes are killed, paused, cut off, wiped and restored at random. Meanwhile four members run CSV and pacs.008 files with and without IDs, often at two nodes at once, and kill the command at random.
The first row of each CSV file funds the others exactly, so any other order would reject one.

| Seed | Faults | Files, rows | Runs of the command, killed ones | Runs under another reference | Result |
|---|---|---|---|---|---|
| 2 | 17 | 375, 33,957 | 1,389, 309 | 127, all refused | Each row once in both parties' statements, at every node |
| 3 | 24 | 612, 53,077 | 2,079, 346 | 217, all refused | The same |
| 4 | 15 | 375, 34,586 | 1,324, 250 | 122, all refused | The same |

Two pruning nodes then exported the whole ledger, and the audits passed. Seed 1 ended with a mistake in the script, before its checks.

### Simulator

| Seeds | Scenario | Transport | Failures |
|---|---|---|---|
| 9,000,000 to 9,011,999 | `random` | Datagrams | 0 |
| 9,100,000 to 9,103,999 | `random` | TCP | 0 |
| 9,200,000 to 9,201,999 | `adversary` | Datagrams | 0 |
| 9,300,000 to 9,301,999 | `adversary` | TCP | 0 |

Those ran on the product of commit d83c466f. Four cores ran 11 to 16 seeds of `random` per second.

### After the last fixes

These ran on commit 264ca31b, all real processes on packets.

| Run | Result |
|---|---|
| `mixed-faults-activation` with `share` and 60 s of retention, 16 nodes | No violation in 377,000 responses |
| `mixed-faults`, 16 nodes | No violation in 353,000 responses |
| The files' seed 4, above | No failure |
| `bench` with `harsh-lossy-byzantine` | No violation. The slowest transfer took 5.4 s. |
| 2,000 seeds of `random` from 9,400,000, and 250 of `adversary` from 9,500,000 | No failure |

The run with 65 nodes was not repeated.

## The three unexplained results

Their records were gone, and had only five printed violations each. So each was provoked again, with `--examples` printing all.

### The key changes

**`tokens`: a mistake of the checker.** In all 15 cases, another member's node had acknowledged a batch before the revocation. After the new key, the client sent the same IDs to its own node.
The entries had the expiry of that later attempt, five minutes after its request, so the revoked attempt never paid.

The checker now excuses a payment only if its expiry differs from the acknowledged one, and belongs to a submission that a node can have admitted only under the new key.

**`exactly-once`: a mistake of the checker.** Six runs did not show this case again, so `TestDebtorRecordsTheExpiryOfABatchThatItReceivedBeforeTheRevocation` constructs it.
Another member's node sends an expired batch to the debtor's node, as a producer, which adopts it while the key is registered. After the revocation the first node responds to its waiting request with 409 `outdated_signature`,
and the debtor records the expiry under its new key. The 409 says that the batch cannot pay, which is true. That this was the original record's cause is an inference.

The earlier proposal was to count every such 409 as a possible acceptance. That would have missed a revoked key that consumes an ID.
The checker requires an `expired` entry with the batch's content and expiry, and a request from before its node had reported the key change.

### The overloaded run

Of 50 violations, 47 were repeats of final transfers in bulk requests that got 429 "no CPU time". A saturated node refuses a bulk request before it reads the IDs, as documented since 0.2.0, and the refusal is retryable.
The checker now allows exactly that: a bulk path, and that cause. A refused single repeat or signed batch is still a violation.

**The other three were a bug.** Bulk acceptances and refusals were exempt from the fair share, but not from the 2 s limit on the wait for CPU time, so a reservation could time out although its creditor had decided.
They now wait (`TestBulkDecisionsWaitForCPUTime`). The original run had 161 violations, and may have had both causes.

### The run with a retention period

Of 824 responses with 410 from nodes with an intact disk, 814 named the final position of a pruned entry. The checker allowed a 410 only after a lost disk, and did not record the request.

It now allows one if the request needs an entry that is older than the retention period, and is no look-up of the node's own member's entry. The stated position must be that of the ID, which was unchecked before.
Every pruning node must also serve its member's whole history at the end. In the next run, all 1,506 such responses passed.

That correction was incomplete. Across the activation, six look-ups got a retryable 410 without a position. The store omits it for a pruned expiry marker or lack of funds of version 3, because such an ID could be retried.
The checker now allows that case under the same conditions, and a repeat of the run passed. The six IDs' entries had not been printed, so their cause is read from the code.

## Review of the changed tests

This covers the fault tests and checkers since 0.3.0 that [two](version-4-test-review.md) [earlier](promise-check-of-version-4.md#review-of-the-changed-fault-tests) reviews did not.

| Change | Verdict |
|---|---|
| c0e9103e moved the simulator to datagrams | **Looser, and partly restored.** No random schedule or generic adversary ran on TCP, and `simulate` refused the flag for them. A test now runs 125 seeds on TCP. The latency tests with loss still fail there, which is the known issue `blocked-udp-with-loss`. |
| 58cb74d1: `periodic-late-branch` sums four seeds, and an evasion may appear in any of three | These assert only that the lab's attack takes effect, and do so more weakly. Every added run must keep safety and the same limits. Accepted. |
| 58cb74d1: the tests of repair and coordination | They follow the changed rules. Support needs more preferences, which has a new negative case. |
| 33437763 | It changes no test. |
| d83c466f gives the file tests' ledger a heartbeat | No assertion changed. `TestFileWaitsForACurrentCheckpoint` sets the node's state itself. |
| The router expects four copies for two, the upload test sets the block growth, the quota tests the minimum capacity | Equalities and limits are unchanged otherwise, under the new rules. |
| The model's deadline scenario signs the acceptance itself | Stricter: the creditor's node no longer protects the ledger's rule. |
| Fences of different members may share an ID; `outcome_unknown` is no refusal | Both have planted faults, and the second needs a lost disk. |
| The full-disk test | It covers a node without a role again, and adds a signer without a current confirmation. |
| The overload tests | The steps to 64,000/s and 90,000/s are back, under a governed capacity of 100,000. |
| Tests moved to the full tier, and fewer seeds in the quick one | The full tier keeps every test, seed and limit, and CI runs it. The race detector no longer runs the moved tests. |
| Three tests that depended on the machine's speed | The same assertions. One now waits for its condition. |
| Two node tests wait for a subscription and for a noticed exclusion | Each waits for its precondition, and keeps its assertions. |
| The known issues' reproducers moved to the simulator | Each checks safety too, and fails once no seed shows its bug. `blocked-udp-with-loss` now uses 3% loss, so no test shows that issue's figure for 1%. |
| A simulated subscriber that gains a role keeps its process | That follows the product. A new test allows it no refusal. |

Nobody else has reviewed this entry's own changes to the checker.
