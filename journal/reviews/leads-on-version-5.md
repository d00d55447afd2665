# Leads around protocol version 5

Independent testers (models) tested commit 710a8222 for an hour each, and others then tested the fixes and version 5. All ran on one machine, at a load average of 30 to 190 on 32 cores.
These are the leads for which they showed no bug, and what held. The leads on 710a8222 were not checked again after the fixes.

## A panic that did not repeat

A signer on 29b0c28d panicked within a second of its restart from release 0.4.0, under high load. The ledger had four signers, one other of them upgraded, and was about 10 s old.
Only the bottom frames were kept, which point into `consensus.Core.Advance`. About 350 upgrades and 400 restarts did not repeat it, and two readings of the changes found no cause.
The [probable cause](../bugs/connecting-producer-panics-fork-choice.md) is older, and is fixed.

## The core

- Through a forwarder that lacked CPU time, payments took 29 to 37 s after a partition, against 7 to 8 s on 0.4.0. At 100 to 1,000 Mbit/s on a kernel bridge they took under 5 s. Try a slow link between two regions.
- Two permits serve all handoff sessions, and `handleHandoffFrame` forwards batches of any key without a rate limit.
- A removal's snapshot is at no snapshot point, so it may name buffered batches whose blocks the removed node lacks.
- On version 5, seed 15 of 24 of `TestBlocksThatOneRegionLacksKeepThePromisedLatency` settles at a p99 of 4.07 s, above that test's limit of 4 s.
- Held: 49 rounds of simultaneous faults with pruning and governance changes, half of them on mixed releases; 32 schedules of signer faults; 60 rounds of the archive's soak.
- Not run: a faulty node's handoff sessions and false confirmations, more than 7 signers, and a steady load of thousands per second.

## The operator's tools

- On a ledger that began on version 1, `audit export` gets 410 at each pruned or wiped node, although two peers hold everything.
- A removed member that restores an unauthenticated, pruned backup waits for attestations that cannot come.
- From the code: over a million account policies prevent a successor; `attestedHeight` is 0 after a restart, so the next snapshot can drop the last attested one; an unauthenticated backup with a lost memo is refused.
- A flood of handshakes can keep a proof of epochs from a restored signer. Damage to the `*.run` indexes gave no warning within 9 s.
- Held: about 800 random procedures under load, with backups of all four releases.
- Not run: the Debian package, hardware modules, the disk's reserve, and deletion beside lying keepers. The soak with power losses ended after five minutes, at an error of its harness.

## Clients and connectors

- At a node with a short gap, `transfer --file` fails at once with 410, although the backfill ends within seconds.
- A repeated `POST /v1/file-cancellations` can omit rows that paid during the first attempt. A repeated `CreateToken` can leave a token whose secret nobody has.
- After `--replace-keys` has removed the secondary, HAProxy still sends requests to it while the primary is down.
- From the code: a message that is held beyond row 256 gets 503, and that row can get `AM05` at the other node.
- The notice that orders `after` is lost while a member's nodes are disconnected. A wiped or removed node cannot be asked about a refused row. After a takeover of a BIC, only stated IDs that the new node holds are recognized.
- Held: 22 runs of a recorded check of the Go client, HAProxy, files, messages, approvals and revocations under faults and votes.
- Not run: TLS, camt.056, and lying or pruned failover nodes.

## Version 5

- Held: four recorded checks under faults (0.4.0 to version 5, a lasting mix of releases, versions 3 to 4 to 5, and a short duplicate window), and random governance on mixed nodes with equal log roots and passing audits.
- The committed recorded check exempts every acceptance from `fence-ends-only-revoked-tokens`, also on version 4. One of its planted violations went undetected in one run, which was not traced.
- The model-based test has no credential lists and no fenced reservations.
- Not run: external signers, the Go client of 0.4.0, and batches that are buffered at the activation.
