# Verifying a backup that has no signature

**Status:** In force.

## Problem

Backups of release 0.1.0, and those from before a key rotation, are [not authenticated](backup-authentication.md). Their ledger was installed
as it was. A changed balance was served until a payment used it or until the next snapshot comparison, which protocol version 1 never ran.
A changed outcome or statement was served for good.

A join from a snapshot does not have this fault: more than a third of the signers attest the manifest before anything is installed.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Discard the ledger, and fetch it from peers | It loses the member's pruned history, and everything if all members restore. |
| Serve nothing until the next snapshot agrees | Up to 20 minutes after a fresh backup, and a snapshot covers no history. |
| Ask the signers for a digest of their current state | Nodes of 0.1.0 cannot respond, and any member could make them hash 10 million accounts. |
| **Check the backup against its own certificates** | Chosen. |

## Design

`restore` verifies the epochs from genesis, executes the stored blocks into a temporary store, and compares every account and keyed record. It then
hashes the held entries to the certified log root, proves each pruned entry of the member, and follows each of its accounts from the opening balance
to the current one. The two indexes that any node can rebuild are deleted instead.

Rebuilding the store would need fewer checks, but a pruned store cannot be rebuilt, so there would be two paths.

With all history, that needs no peer. Otherwise the execution starts at the backup's latest snapshot, which no certificate covers, so the node stays
`syncing` until more than a third of the signers attest that snapshot or a later one of its own. That is usually at once: either the
signers still hold it, or the node passes a later snapshot point while it catches up. If it skips that point because it is writing an earlier
snapshot, it waits for the next.

## Cost, and false refusals

Refusing a genuine backup would be the worse fault. These all pass: the ten stored directories of both releases, ten directories after a `mixed-faults` run,
and three backups of nodes that were pruning under load.

One pruned backup had 375 MiB and 485,000 entries, on a ledger with few members. It took 34 s, of which execution took under 1 s. Nearly all was per entry of the member
itself: its proof, its ID and its statement line. With those checks in parallel, three restores took 11.3 to 12.2 s and 39 to 41 s of CPU, on 12 busy shared cores.
The time grows with the member's history, so a signed backup is much faster to restore.

## What no backup can prove

| Alteration | Why it passes |
|---|---|
| Pruned entries of the member are removed, and their postings sum to zero in each account | Only the other members' entries prove that none is missing. |
| The time of a pruned entry of protocol version 1 | Its leaf has no time. |
| A stored expiry is added | Release 0.1.0 wrote no marker for a client-signed attempt, and dropping such a record would let a repeat pay. The ledger's entry for the ID takes precedence. |
