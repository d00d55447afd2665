# The history checker

**Status:** In force.

## Problem

A latency figure means nothing if an answer was wrong. Nodes already compare log roots, but all run the same code, so they
agree on the same bug. A root also says nothing about what a client was told. Three minutes at 8,000/s are 1.4 million
answers, too many for a search over possible orders.

## Options

| Option | Result |
|---|---|
| Compare the nodes' roots and the total supply | Kept as one rule. Alone, it misses a lost transfer, a wrong answer and a shared execution bug. |
| A general linearizability checker | Not built. It searches for an order, and the ledger publishes its order. |
| Replay with the node's executor | Not built. It would repeat the executor's bugs. |
| Replay with separate accounting and a separate Merkle tree | Chosen. One pass over the final order. |

The checker knows what was sent, because the workload derives from a seed. It streams the final order in pages, each from
another node, and compares each recorded answer, event, balance and root with the replay at that position. Its state is
one balance per account and one record per request. The rules are listed in [benchmarking](../../../docs/development.md#benchmarks).

Three details decide whether its verdict can be trusted:

- A request without an answer may or may not be in the ledger, but one that was only refused must not be. So the driver
  records "not sent", "unknown" and "refused" separately.
- The ledger size is read after the last answer. Any statement about a later position is then a violation, not a race.
- A ledger that cannot be read gives no verdict instead of a pass (`TestCheckGivesNoVerdictOnAnUnreadableLedger`).

## Evidence that it works

`TestCheckReportsExactlyThePlantedDefect` changes a valid history in one way at a time, and requires exactly the expected
rules. Its defects include a double spend, a moved position, a lost final transfer, a lost acknowledged one, a retry
that paid twice, created money and a skipped event. Legal histories, such as an unanswered transfer that was applied,
must give none. `TestCheckerImportsNoNodeCode` keeps the code separate, and the Merkle tree is compared with a reference
implementation.

## Limits

It replays transfers only, so issuance, exchanges and governance rely on the ledger's model test. Balances and roots are
samples. It does not judge how old a balance is: the stale answers in [disk errors](../storage/disk-errors.md#stale-answers) were
true of the checkpoint that they named, and a real-process test found them.
