# Guards on governance

**Status:** In force. Later versions made [several guards rules of the ledger](governance-rules.md).

## Problem

On release 0.1.0, governance enacted producers that were all down and could not undo it. It also enacted a single producer, offline
signers, and a lifetime of 300 ms. Publishing an old key file restored a revoked key. The ledger's rules could not change, since
mixed builds would fork.

## Where to check

| Option | Verdict |
|---|---|
| In the command | Misses other clients, and an offline vote that is submitted an hour later. Kept for the checks that need no node. |
| Producers omit unsafe actions | Nodes disagree on who is reachable, and the voter gets an expiry with no reason. |
| **The node that accepts the action** | Chosen. Every honest vote passes it, and enactment needs more than two thirds. `ready` is checked too, since it can be the deciding action. |

Fixed limits were the first idea, but they forbid repairs: a network with one producer could not go to two, and one with a signer
down could change nothing. Each guard therefore refuses only a result that is below the limit *and* worse than the present.

A member without a role is connected to only some members. Counting the others as up would let 280 such members of 400 enact dead
producers; counting them as down would refuse good changes. The node dials them before it refuses.

Voters are a third duty beside signers and producers: four members that admit two at once need five votes, and have four.

Left to a ledger rule: the check is of the moment. Two proposals that are each safe can be decided in one checkpoint, and a vote through
a released node is unchecked.

## Proposals beyond the retention

A vote repeats its change, and the state has only the hash. Holding back pruning until proposals close would let one member keep
14 days of everyone's history. Putting changes into the state alters snapshots, which signers of both releases must agree on. So
pruning copies each open change to a file, at most 4 of 64 KiB per member, and a node that started from a snapshot copies it from
the next vote.
