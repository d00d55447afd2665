# A generic adversary

**Status:** In force.

## Problem

A quarter of the signers could stop finality for good: the vote filter cached a certificate from a restart reply that the
finality machine ignored, and then dropped the honest votes for it. 100,000 seeds missed that, because each of the lab's
behaviors uses a message as its author intended.

## Options

| Option | Verdict |
|---|---|
| More written behaviors | They find only what someone has thought of. |
| Flipping bytes | Almost every result fails decoding or its signature. The decoders have fuzz tests already. |
| Coverage-guided search | Not tried. A run takes 0.4 s, and the fault executes no new line: it is a state. |
| **Recombining decoded messages by reflection, with seeded tactics** | Chosen |

## Design

`lab/mutator` finds message types by decoding zeros and by observation, and their parts by reflection. The adversary sees
what Byzantine members receive, and sends without delay. It can withhold or replay a message, change one part and sign it
again, or move a signed part into any type that has a field for it. It knows one thing about the protocol: it signs every
statement that it sees, and combines votes into certificates. A new kind of vote or certificate needs that step too.

A seed enables 10 to 40% of the tactics, and keeps them for the whole run. A fault of this kind needs the same message at
every node, and one ordinary copy of the certificate heals it, so a fresh draw per message would not find it.

A run fails on a safety violation, on 12 s without a commit, if an honest node would disconnect an honest one, or if the
honest nodes do not recover after the Byzantine ones have fallen silent.

## Results

| Search | Seeds that fail |
|---|---|
| Fix reverted; each tactic draws its own rate, delay and recipients | 1 of 200 |
| Fix reverted; in half of the runs every tactic applies always, at once and to all | 4 of 200, the first being seed 6 |
| With the fix | 0 of 1,000 |

The first row reverted only the marking of the certificate, and the second the whole fix, so the gain is not measured alone.
Tactics now derive from the seed and their name, so a seed keeps them when other code changes. 200 seeds send all 22 message
types of the replica. `TestMutationsOfProductionCodeAreCaught` repeats the search with the fault in place.

The search has 4 or 7 signers in one epoch, and no snapshot messages. It checks stalls and not cost, so it would miss an
attack that only multiplies messages.
