# Leads on release 0.4.0

Three independent testers (models) tested commit b4765b99 on one machine, at a load average of 20 to 90 on 32 cores. These are the leads for which they showed no bug, and what held. The scripts and the earlier lists that they name are not in this repository, and the leads were not checked again after the fixes.

## Faulty peers

### Two causes

1. **A share of some group stands in for the signers' fault bound.** The group is the producers in `false-quota-notices-refuse-payments` and `false-queue-delays-refuse-payments`,
   and the active datagram sessions in `false-train-timings-throttle-uplinks`. Finality never stalls in these, so demotion and nominations do not help.
2. **The history servers limit a peer's queued requests, not its time.** That caused `member-requests-starve-backfill`.

### Not shown

1. **One slow datagram path slows all blocks** if it is a node's only one (`check_queued_datagrams.py`). The slowest transfer took 7.1 s at 2,000/s and 5.1 s at 4,000/s, against 0.6 s in the control. Nothing was refused.
   `GetUplink` probably takes that path's rate and lateness for the link's (internal/transport/pacing.go). An honest far signer behind a long queue should do the same. Longer delays were not tried.
2. **The archive's and the snapshot's servers** should starve like the backfill's. Timed-out polls would then count honest keepers as absent, and a ledger page would get 410.
3. **Silent members slow a backfill.** With ten of 14 peers connected but silent, 20 entries took 74 s (one run). Each costs `pageTimeout` in turn.
4. **An oversized history segment** of up to 32,768 headers is downloaded whole before `isExecutable` refuses it (internal/core/consensus/finalization.go). Nothing is finalized meanwhile, and its sender stays `history.source`.
5. **The catch-up request queues** have 512 places for all peers, and the limit per peer applies only after them (internal/server/node/driver.go).
6. **Replayed batches consume refused IDs.** With `--batches`, `check_replayed_batches.py` reported 29 refused operations with entries. The four that it printed were `expired`, and three of those had been refused for their lifetime.
   That fits the known `refused-id-expires-after-relay`, without any outage. The other 25 were not examined. Run it again after that fix.
7. **Eight false claims** can take all `maxProbeCount` candidates, so that `available_from` skips entries that exist (internal/recovery/archive/remote.go, `findContinuation`).

### What held

- `check_replayed_batches.py --retention 20 --state-loss`, two complete runs with 31,000 entries of every kind: a faulty producer dropped batches, and replayed at least 19,000 in its blocks, to producers and as forwarded batches,
  beside kills, stalls and lost states. No ID had a second entry, and no other rule failed except as in lead 6.
- `check_random_datagrams.py`, two runs of 60 s: altered frames, false timings, losses and pauses. No exit, error or refusal, and at most 0.9 s. Each malformed frame ends its session, so only 43 were refused at the observed node.
- Only read: a deletion needs two thirds of the keepers, so one liar cannot cause a loss. The backfill's count and its verification use the same parties. A handoff's signatures and key are checked as a forwarded batch's are.

### Not run

Handoff sessions from a faulty node; deletion beside lying keepers; leads 1 to 3 and 5 to 8 of v4-producer; all of v4-review, v4-core and v4-signer.

## The operator's tools and the connectors

### Seen, without a reproducer

- `--dry-run` exits with 0 for a new file at a suspended or removed member, and after a revocation of the payment key. [Fixed](../bugs/leads-on-files-and-own-nodes.md).
- A removed member's node refuses new payments with a retryable 503 `stalled`, forever. [Fixed](../bugs/leads-on-files-and-own-nodes.md).

### From the code only

- A late `withdraw` or `propose` from a crashed node's outbox applies to a later proposal with the same hash (governance/session.go).
- A thief's updates also use the tokens for restoring the member's address and secondaries.
- `isWhollyUnpaid` (paymentfile/group_rejection.go) skips the check of equal payments for transactions after the first step that has 20 defects, since they get no memo. [Fixed](../bugs/leads-on-files-and-own-nodes.md).
- An `OrgnlGrpInf` or `OrgnlGrpInfAndCxl` after the last `TxInf` is dropped without an error (iso20022/parse.go, `addSection`). Such a message violates the schema. [Fixed](../bugs/leads-on-files-and-own-nodes.md).
- `BuildVerifiedPayment` checks a memo's UETR, but not its `ClrSysRef`, which can name another transfer. [Fixed](../bugs/leads-on-files-and-own-nodes.md).
- `restore --fill-gaps` of this release migrates a directory of 0.3.0, which that release then refuses.

### What held

- `check_migration_crashes.py`: 37 rounds from 0.3.0 and 46 from 0.1.0, with 193 kills at system calls and power losses on ext4, at a subscriber. Statements, searches and repeats were intact, and from 0.3.0 also pending transfers and a revocation.
- `check_restore_power_loss.py`: 20 rounds, with signed and unauthenticated backups.
- `check_slow_backups.py`: two backups that took over 40 s under load, with snapshots and a retention of 15 s, restored to equal statements.
- `check_large_files.py`: six files of 100,000 rows through two nodes, with kills and stalls. Each row paid once and in order. So did 100,000 rejected and retried rows, and a cancelled and retried file. A file with memos of 1,250 bytes was paid whole.
- Suspended members: reruns, reports, cancellations, backups, and a pending transaction across the reinstatement.

### Not tried

v4-storage leads 1 to 10 and 12; v4-archive leads 7 and 8; the "not run" items of v4-known; the closing and successor leads of v4-operator (read only);
the v4-files leads on `ComputeKeyedDigest`, `findPayment`, a row inserted after a cancellation, and midnight; a signer's migration, and one on a full disk.

## Three own nodes, TLS and the Go client

### Seen once, without a script

- On version 3, another member's node acknowledged a client-signed operation, and after its expiry gave a repeat a permanent 422 `DT01` (D4). The repeat was probably signed again: `replacesBatch` makes it an attempt, which `classifyBatch` then refuses.
  `recorded-check/run.py --seed 5 --members 5 --subscribers 1 --secondaries 2 --third-nodes 2 --version activate --governance promote,keys --faults kill,terminate,pause,isolate,stall,restore`.
- With `DisablesCoalescing` and TLS, 4,000 calls/s for 4 s cost the node 12.6 s of RSA-4096 handshakes for 22 connections that stayed open. Probably each request beyond a connection's 250 streams dials. No call failed; a longer run or a smaller node may differ.

### From the code only

- `ownNode.slot` advances only while `/readyz` passes. So `checkNodes` cancels, after 700 ms, a long read that a 410 has moved to an unready node with the history. [Fixed](../bugs/leads-on-files-and-own-nodes.md).
- `ownNodes.openResponse` returns the first node's permanent 410 even if the other node was only briefly down. [Fixed](../bugs/leads-on-files-and-own-nodes.md).
- `SubmitOrderedTransfers` sends the next part after `unknown_preceding_id`. If the `After` ID becomes final in between, that part overtakes the refused one. [Fixed](../bugs/leads-on-files-and-own-nodes.md).
- A replaced node that knows none of the member's present nodes, as after a move of all machines, cannot hand over its expired transfers.
- HTTP/2 streams that never reach the handler stay in `streamCounter` until their connection is idle, which one with an event stream never is.
- The packaged HAProxy has no place for a third node.

Not run from the earlier lists: the cancellation that shortens a row's expiry, `separateExemptWork`, `addTentativeState`, the late result of `/concurrent`, the replayed cutoff's `DS02`, `CreateToken` after a cut response,
`ReadBinaryLedger` behind HTTP/1.0, and the 410 of a submission at a node with a gap. The record still lacks approvals, ISO 20022, protobuf, admissions and voted key replacements.

### What held

- `recorded-check --third-nodes 2`, 8 runs: promotions, key changes, suspensions, roles, a removal, an activation, lost disks, partitions, a liar, wrong clocks, and ordered requests of 5,000 rows.
  Apart from the first lead, it showed only `cancelled-id-is-listed`, and old checkpoints marked current after a start with a late clock (`late-clock-marks-old-checkpoint-current`).
- `check_own_nodes.py`, 2 runs with 25,867 calls over TLS and HTTP/2 through three nodes, under kills, pauses, wiped disks, three promotions and a removal: no error, at most 2.3 s, and complete events with memos.
- `check_handoff.py`, 6 orders of removal, replacement, promotion and stopped recipients: every acknowledged transfer got its entry.
- `check_long_requests.py`: 56 waits and streams of 130 s, over TLS and cleartext, HTTP/1.1 and HTTP/2.
- `SubmitMessage` with `RetriesRejected` reported no `RJCT` when the primary failed with the pending retry.

The rules that these bugs needed are in [protocol version 5](../decisions/governance/version-5-design.md).
