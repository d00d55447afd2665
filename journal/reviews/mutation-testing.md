# Mutation testing of money, finality and durability

## Problem

The tests of release 0.1.0 passed with signature checks and fsyncs removed. Each of those faults then got a test, which says
nothing about the next fault, and protocol version 2 added many rules. How often does a small bug in such a rule fail a test?

## Method

A model that had not written the code made the mutants. Equivalence is model-labelled: no reachable input changes a result.

- **Known faults.** 18 mutants that reproduce the faults found in 0.1.0.
- **Sets 1 and 2.** 201 one-line changes, written from `docs/guarantees.md` and the code of 4b4c8cd before any test was read:
  a dropped condition, statement or fsync, a bound off by one, a wrong variable. They cover vote rules, block validity,
  execution, governance, receipts, the outbox, snapshots, backups, tokens and payment files. A seeded shuffle split each
  package's mutants in half. Set 2 first ran after the tests for set 1 were written. Their author knew the whole list,
  so set 2 is held out but not blind.
- **Set 3.** A seeded sample of 70 from the 691 operands of `if` and `case` conditions on the other lines of the same files, without
  comparisons to `nil`. An operand of `&&` became true, and any other false. One line changed before the run, which leaves 69.
  It ran after the tests for sets 1 and 2, except for six of their survivors.

All mutants were compiled into one `go test -c -overlay` build, each behind a comparison with an environment variable.
That took 39 s once, instead of a build per mutant. A mutant then ran the quick tier of its package with `-test.failfast`,
and that of the package which tests it: `finality` for `slotvote`, `ledger` for `protocol`, `receipt` for `receiptbuilder`,
`outboxservice` for `outbox`, `api` for `tokenstore`, `clientcommands` for `paymentfile`. Without a mutant, all of them passed.

## Scores

Each score is that of the set's first run.

| Set | Mutants | Killed | Equivalent | Killed, of the non-equivalent | Survivors that now fail a test |
|---|---|---|---|---|---|
| Known faults | 18 | 18 | 0 | 100% | |
| 1 | 101 | 69 | 0 | 68% | 32 |
| 2 | 100 | 62 | 2 | 63% | 36 |
| 3 | 69 | 40 | 11 | 69% | 18 |

One kill of set 1 and two of set 2 were timeouts of the outbox's tests, not assertions.

**The score did not rise.** A test for one survivor protects one rule. Expect about a third of further one-line bugs in these
files to pass their packages' tests. The whole suite and the full tier would kill more; that was not measured.

The simulator closes little of the gap. Its random, generic-adversary and attack tests killed 3 of the 17 non-equivalent survivors
of sets 1 and 2 in `slotvote`, `finality` and `consensus`. Its whole quick tier killed 1 of 8 survivors of set 3.

## What survived

No mutant exposed a bug in the unmodified code. The worst survivors:

| Area | Effect of the mutant |
|---|---|
| Votes | A finalize vote after a conflicting notarize vote; a restart forgets that vote; recovery counts non-signers; votes for two results of a block form one certificate |
| Execution | A third partial return exceeds the original; a timeout loses a suspended debtor's money; a marker of version 1 stops binding; the state hash omits its parent or the records |
| Receipts | An invented acceptance, another transfer's decision, or a notarization in format 2 proves a payment |
| Joins and restores | An epoch change needs no valid signature; a file appended to a backup counts as signed; an entry named `../keys` is accepted |
| Tokens | An unwritable usage file lifts the limits; a batch exceeds the daily limit; a power loss undoes a revocation |

Three causes recur:

- **Another check hides the missing one.** Altering one field of a receipt fails the comparison of its readable fields, whether
  or not the proof is checked. A test needs a consistent forgery, or must name the expected error.
- **Symmetric data.** Both legs of the tested exchange were 10.00, so a limit on the wrong leg passed.
- **Random tests rarely reach a boundary,** such as the last slot of the duplicate window, or a message that no honest node sends.

No test pinned the hashes of version 2 execution. `TestVersion2ExecutionMatchesGoldenHashes` now does, with this build's own values.

The equivalent mutants remove a redundant guard (a balance cannot overflow while the supply does not; a justification that is not
held extends nothing; replayed certificates restore the lock of a truncated log) or an optimization (no fsync of a clean log).

## Wrong guesses

- The first test of the state hash's chaining compared two ledgers with different entries. The mutant passed, because the records
  hold the parent's log root. Only equal entries on different balances separate the two.
- The first test of an installed snapshot's durability called `ReadHeader`, which returns no error for a missing block.

Both tests passed and looked right. Only running each survivor again showed that they missed their fault.

## Decision

Each non-equivalent survivor has a scripted test; together they take about 2 s. The mutant list is not committed: it is tied to
source lines, two of which changed within 15 minutes, and a list that is all killed measures nothing. Draw a new sample instead.
Chosen mutants found more per run: 68 gaps and 2 equivalent in 201, against 18 and 11 in 69, and the more harmful ones.
