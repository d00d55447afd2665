# The parts of the state store

**Status:** In force.

**Choice.** `statestore.Store` only opens and closes eight parts, each with one job and its own fields. A part embeds the parts that it may use, so the compiler rejects a call in the other direction.

## Problem

One type had about 200 methods and 33 fields. It committed, served history, pruned, repaired gaps and verified backups, and any method could reach any field.

| Part | Job | Uses | Methods |
|---|---|---|---|
| `finalState` | The files, the head, the coverage, and execution's look-ups | | 39 |
| `ledgerReader` | Entries, chain blocks and proofs | `finalState` | 60 |
| `memberReader` | The member's accounts, listings and statements | `ledgerReader` | 13 |
| `idResolver` | What the ledger holds about an ID | `ledgerReader` | 14 |
| `committer` | Commits, savepoints and captures | `ledgerReader` | 20 |
| `pruner` | Pruning, and installing snapshots | `memberReader`, `committer` | 15 |
| `repairer` | Gaps and disputed slots | `pruner` | 29 |
| `verifier` | Unauthenticated backups | `memberReader` | 16 |

## Options

- **Three packages** for state, history and repair would export the coverage, the archive and the chain log, which are internal now.
- **Named fields,** such as `store.Repair.FillGap`, would show each caller's needs, but change every caller and the interfaces that `Store` implements.
- **Embedded parts** change only receivers. The call graph had few cycles between files, and moving 20 methods removed them.

Callers still see all exported methods on `Store`, and `finalState` has the file handles that several parts write. `ledgerReader` is the next to split, into entries and proofs.
