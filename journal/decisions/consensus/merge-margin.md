# A margin above the merge root

**Status:** In force.

## Problem

A Byzantine producer forks at the merge root and sends its block to one honest producer, which validly merges it. One slot later
the root has passed the fork, so no other chain can merge the honest block. In `TestForkAtTheMergeRootAbandonsNoHonestBlock`,
with one such producer of 50, 23 of 6,683 transfers took more than 2.5 s, and up to 7.4 s.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Honest producers use a smaller depth | The attack moves to the new boundary. |
| The smaller depth applies only to direct parents | Two Byzantine blocks pass: a fresh one that merges the fork. |
| A random depth per block | The victim's block is merged after a random delay, which the attacker trades against its success rate. |
| A blue block validates the old blocks in its past | Changes validity and the retained depth, and does not help version 1. |
| The margin shrinks with each distinct producer that cites the fork | No transfer took more than 2.5 s. |

This is the argument of Dolev-Strong broadcast: an honest producer that accepts a fork with n citing producers adds itself, so the
others judge it with n + 1 and have one step of time left. The default depth has 60 steps of 5 s. A producer also does not extend
an unnotarized block that breaks the margin.

## Cost

A branch that no other chain has cited is now abandoned after three quarters of the merge depth, 15 minutes by default.
Outboxes resend what it held.
