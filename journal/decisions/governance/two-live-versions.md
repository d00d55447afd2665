# Running only two protocol versions

**Status:** In force.

A build votes, produces and accepts operations on the newest protocol version and the one before. It replays all others, and opens
a ledger that is still on one of them read-only.

## Problem

Release 0.3.0 ran versions 1, 2 and 3 beside nodes of two older releases. Version 4 would have needed each payment rule a fourth time.

- Seven known issues existed only on a live ledger of version 1 or 2, among them a wrong payment and two ways to stop the ledger. The versions
  are frozen, so none could be fixed.
- The default test fixture was version 1, and so was the simulator's default. Most tests of votes, of the outbox and of the node checked rules that no
  new ledger runs.

## Options

| Option | Result |
|---|---|
| Keep every version live | Keeps those issues, two vote protocols, 42 Spin cases and two sets of tests. |
| Run only the newest, with a coordinated halt | In a trial with nine processes, finality resumed 2.6 s after the new program started. But 0.3.0 cannot vote for a version that it lacks, so this needs a bridge release and an outage. Version 4 changes no vote rule, so a rolling upgrade costs little. |
| Run two, and refuse to open an older ledger | An archived ledger would need an old program for each receipt. A wiped node starts at genesis, so it could never join a ledger that was founded on version 1. |
| **Run two, and open an older ledger read-only** | Deletes about 1,400 source lines and 21 Spin cases. The old rules of execution, encodings and disk migrations stay. |

The deletion is only 1.3% of the source. The larger gain is that the tests now run what users run.

## Read-only is a state of the epoch

The first design chose the mode when the node opened its directory. A review found that a wiped node would then stay read-only forever. So
the node runs every component as usual, and four places ask `Configuration.IsReadOnly`: voting, production, the status, and the outbox's sends.
The outbox must be silent because a marker of version 1 cancels no attempt, and the code that waited for such markers is gone.

Only 0.3.0 can take such a ledger to version 3, so it must still open the directory. Leaving the directory unmigrated is impossible: this build cannot
read the member history of format 1. The node therefore migrates to format 3, as 0.3.0 would. Once it verifies a later epoch, it reopens its stores and
migrates the rest. `TestOldLedgerIsReadOnlyUntilThePreviousReleaseActivatesVersion3` goes there and back with real processes.

## What moving the tests found

- **A vote log grew in a stall.** After an hour without a quorum it had 2,289 records instead of 39, and a signer sent 11 messages per second against a limit
  of 10. Signers voted for each nominator although no quorum could hear one. The test had only run on version 1. Counting those messages
  separately was the first, wrong, idea. A nominator now waits until a quorum is live, and the test passes with its old limits.
- **Two metrics had been zero since version 2,** and three benchmarks divided by one of them. They now divide by the finalizations.
- **The genesis version is part of a simulator seed,** because the producer schedule follows from the genesis hash. With version 4, two attacks no longer showed
  their expected tactics, and one run showed the known issue `byzantine-region-voids-reports`: 99 refusals and a p99.9 of 15.95 s. The other 11 seeds
  stayed below 11.4 s, and the 12 on version 3 below 10.5 s. Those tests kept their version 3 genesis, until a [review](../../reviews/version-4-test-review.md) added version 4 to all but one. The issue is **not fixed**. To reproduce it:
  `lindqvist-lab simulate --scenario byzantine --network harsh --nodes 20 --duration 30s --behaviors false-region-large --seeds 1 --protocol-version 4`.
- **Relays save less than the test claimed.** With 45 signers they saved 29% of the messages, not half, since a region has five relays and not three. The test now has
  75 signers, of which a third are relays as before. The default uses relays from 60 signers on.
- The tests of execution and storage ran on the latest version and on one old version, so version 3 would have lost its coverage. They now run on each.

## Answers on version 3

On version 3, a revocation returned 200 while the token's transfer was pending, and a pacs.008 was accepted with a deadline that execution cannot enforce. Both now get 503 until the activation.
These narrower rules were rejected by reasoning:

| Option | Why not |
|---|---|
| A revocation succeeds if the outbox is empty | It lacks the operations of other nodes and of a lost disk. |
| It succeeds `max_lifetime_ms` after its entry | Another node can have a later token of that name. |
| Refuse a deadline only if the account requires acceptance | The policy can change before the transfer executes. |

A timeout in the first 12 s of a stall is reported truly, so it is a documented rule.

## The upgrade from 0.3.0

Both runs had seven signers, on one machine that was overloaded by other work.

- `bench --scenario upgrade` at 200 transfers/s had a p99 of 0.94 s before the upgrade, 5.16 s while nodes restarted and 0.98 s across the activation. Its history had no violation.
- `mixed-faults-activation` now has secondary nodes. In the first of two runs, the nodes refused the proposal because a signer that had lost its disk 28 s earlier did not
  count as voting yet. In the second, that signer voted again 7 s before the proposal, and the activation took 2.7 s. A recovery can wait 15 s for a view change, which
  is the likely cause; the first run's logs were not kept. The schedule is unchanged.
  Both runs that reached version 4 had violations, while that version's rules and their checks were still changing. The scenario [passed later](../../reviews/version-4-test-review.md).

### A fast upgrade with one node down

A run was reported to refuse 2,200 to 4,200 transfers, and its logs were not kept. We suspected that an upgraded signer takes its vote log for a copy, waits for the missing node, and so stalls finality. That was wrong: no node logged a copy or a stall.
These runs have 7 signers and 500 transfers/s on three shared cores. One signer is down for 23 s, and each other node for 1 s. The last four have two more nodes without a role.

| One node stops every | Program | Unreachable | `syncing` | Refused at other nodes |
|---|---|---|---|---|
| 2.9 s | 0.3.0, upgraded | 1,796 | 434 | 0 |
| 1.2 s | 0.3.0, upgraded | 1,507; 1,499 | 1,118; 1,152 | 0 |
| 1.2 s | 0.3.0, only restarted | 1,514 | 1,180 | 0 |
| 1.2 s | This release on version 4, only restarted | 1,483 | 1,025 | 0 |

So the upgrade adds nothing. The load driver sends each transfer once, also to a node that is down. A restarted node must see a new checkpoint before it answers, which took 0.5 to 1.7 s, and up to 3.5 s when the next signer had already stopped.
The manual's step 4 avoids the latter, and a member avoids both with a secondary node. We changed nothing.
