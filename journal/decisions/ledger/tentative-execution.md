# Tentative execution: one overlay with journals

**Status:** In force.

## Problem

Unfinalized chain blocks form a tree over a final state that commits concurrently. Execution has a budget of about 1 µs
per transfer, and a reorganization of 20,000 transfers must take under 50 ms.

## Options

- **A map per diff, searched from the tip down.** Not built. Nearly every look-up misses (a new ID, a cold account), so
  it would probe every unfinalized diff, and cost most during a stall.
- **One overlay for the current branch, with an undo journal per diff.** Chosen. A look-up is one probe, and switching
  branches costs the writes between the two tips. Finalized diffs stay in the overlay until their commit is reported, so
  a concurrent commit only changes keys that the overlay hides, and no lock is shared with the store.

The first overlay (commit 9905217) was a Go map with a 66-byte account key inline, to avoid allocation. The guess that
allocation was the cost to avoid was wrong: it made 270 allocations per 20,000 transfers and still took 4 µs per
transfer. The profile showed cache misses in map probes, inserts and deletes, with about 90 bytes per map slot and per
journal record.

The second is a linear-probing table of 16-byte buckets (hash, height, index) without keys. A hit compares the key in
the diff that it points to. A journal record is 16 bytes, and a revert or release finds its bucket by hash and location.

`go test -run '^$' -bench Reorganization -benchmem -cpu 1 ./internal/ledger`, the two binaries alternately, on a shared
machine. One iteration reverts 20,000 transfers and executes 20,000 others, with the Merkle log.

| Overlay | 4,000 accounts | 400,000 accounts, uniform | Allocated, 400,000 accounts |
|---|---|---|---|
| Go map | 34.5, 37.2, 36.1 ms | 95.1, 86.7, 81.8 ms | 13.0 MB |
| Keyless table | 17.2, 21.4, 20.3 ms | 45.2, 56.1, 51.1 ms | 3.9 MB |

The second row also sizes the account slices for two writes per operation instead of 1.5; that was not timed alone.

That is 0.9 to 1.1 µs per transfer with hot accounts, and 2.3 to 2.8 µs with cold ones, which misses both goals. In the
cold profile, 27% is the test state's own Go map, 29% is overlay probes and 20% is the Merkle log (three SHA-256 blocks
per entry). The probes wait for memory, so prefetching a batch's buckets is the next thing to try. An empty block cost
1.0 µs with the first overlay, including its finalization and release.

## Determinism

The store may forget old references and IDs, at different times on different nodes. Checking expiry and lifetime before
the reference makes the forgotten cases unobservable. The duplicate window is inclusive because the expiry is: with a
window equal to the lifetime, an exclusive bound would let a batch execute again at its last valid millisecond. The
property test compares outcomes, balances and roots with a model that copies its whole state and forgets nothing, under
random forks, drops, read errors, restarts and commits in the middle of an execution.
