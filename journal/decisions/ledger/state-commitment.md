# What a checkpoint commits to

**Status:** In force.

## Problem

A version 1 checkpoint signs the log root, which covers operations and outcomes. `TestCheckpointCommitsToBalances` doubled
every balance and got the same checkpoint. A node with a forged backup or a flipped bit therefore served wrong balances and
kept voting, until an overdraft happened to differ.

Two limits shape the fix. A transfer may cost 8 µs of CPU in all. With a third of the signers down, finality needs every other
one, so no vote may wait for work that a restarted, slow or newly joined signer has not done.

## Options

Only the last was built. The other figures are estimates.

| Option | Cost | Why not |
|---|---|---|
| The hash of an earlier snapshot's manifest in each checkpoint | No CPU | A node skips a snapshot when it restarts, is still writing the previous one or has a full disk. It then cannot compute the checkpoint, and must stop voting or sign another node's word. |
| A Merkle tree over 10 million accounts | About 48 hashes with cache misses per transfer, and 640 MB | Half of the CPU limit, again for each reorganization |
| A lattice hash of the set of accounts | Four 2 KB expansions per transfer, about 3 µs | The same, and activation must hash all accounts before the next vote |
| A hash chain of the writes, and a comparison of manifests | See below | Chosen |

## Design

`Checkpoint.StateHash` chains every account, keyed record, supply and governance value that a chain block writes. It needs only
the parent's checkpoint and the diff. A node halts at the first certificate after it has written a value that differs, before it
reports that entry. In one profile of `BenchmarkReorganization` with 4,000 accounts, on a loaded machine, it took 0.06 of
the 1.37 µs of execution per transfer.

The chain says nothing about a value that no block touches. For those, each node compares its latest manifest with the signed
offers of a few signers, and of all if one differs. It stops if a majority of the signers attests another state.

The first threshold was more than a third, as for a join. That is wrong here: if Byzantine signers repeat the manifest of one
damaged signer, every healthy node stops.

## What it does not do

A snapshot cannot be verified against the state hash alone, so a join still takes a manifest that more than a third of the
signers attest. Requiring a quorum would stop a needed signer from ever joining once one honest signer lacks the snapshot, which
can happen within the fault assumption. A false snapshot needs more faults than that, and is found at its first use or at the next
comparison. Until then, at most one snapshot interval, such a node can report a wrong balance of an unused account.

## Receipts

`Checkpoint.RosterHash` covers the member names, the currency exponents, the committee and the next committee. A receipt thus
skips each epoch that keeps the committee. The checkpoint must name its own committee: honest signers cast finalize votes in
views that never finalize, and with Byzantine signers those could be a quorum of an overlapping earlier committee.
`TestKeyChangesOfANonSignerDoNotEnlargeReceipts` keeps a receipt of four signers below 2.5 KB after 240 epochs.

One combined hash would save 32 bytes per vote, but a receipt would then need the state hash of each old certificate, which no node stores.

The entry's slot is in the Merkle leaf, which still fits one SHA-256 block. The leaves of the two versions differ in length.
